package agent

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/agent/driver/regmap"
	"prearm/protocol/checkin"
	"prearm/protocol/field"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// DownConfig enrols a battery in a second fleet, which answers rises in frequency.
type DownConfig struct {
	Credential string `yaml:"credential"`
	Key        string `yaml:"key"`
}

// ImportConfig is the limit on what a whole site may draw from the grid.
type ImportConfig struct {
	Limit *unit.Watts `yaml:"limit_w"`
	// Load is the most that the rest of the site can draw. It is taken to draw that, unless Meter shows otherwise.
	Load  *unit.Watts         `yaml:"load_w"`
	Meter *regmap.MeterConfig `yaml:"meter"`
}

func (c *ImportConfig) check(export *ExportConfig) error {
	switch {
	case c == nil:
	case c.Limit == nil || c.Load == nil:
		return field.Errorf("import", "import needs limit_w, and load_w, which is the most that the rest of the site can draw")
	case !plausibleWatts(*c.Limit) || !plausibleWatts(*c.Load):
		return field.Errorf("import", "import.limit_w and import.load_w are in watts: give 0, or 100 and more")
	case c.Meter == nil:
	case export != nil && export.Meter != nil:
		return field.Errorf("import.meter", "import and export both have a meter: give it once, and it serves both")
	default:
		if _, err := regmap.NewMeter(*c.Meter); err != nil {
			return field.Errorf("import.meter", "import.meter: %w", err)
		}
	}
	return nil
}

// limit returns the site's limit in the way that a side's responses go, or nil if it has none. In the high side's mirror
// an import limit is an export limit, and the other loads are solar panels.
func (c Config) limit(side plan.Side) *ExportConfig {
	var export, mirrored ExportConfig
	if c.Export != nil {
		export = *c.Export
	}
	if c.Import != nil {
		mirrored = ExportConfig{Limit: c.Import.Limit, Solar: c.Import.Load, Meter: c.Import.Meter, side: plan.High}
	}
	limit := [...]ExportConfig{plan.Low: export, plan.High: mirrored}[side]
	if limit.Meter = c.siteMeter(); limit.Limit == nil {
		return nil
	}
	return &limit
}

// way returns the word for the power that a side's limit bounds.
func way(side plan.Side) string { return [...]string{plan.Low: "export", plan.High: "import"}[side] }

// downFolder, in a battery's state, has that of its second device.
const downFolder = "down"

// withDown adds a second device for each battery that is in two fleets.
func withDown(each []Config) []Config {
	for _, first := range each {
		if first.Down != nil {
			second := first
			second.Credential, second.Key, second.State = first.Down.Credential, first.Down.Key, filepath.Join(first.State, downFolder)
			second.beside = &first
			each = append(each, second)
		}
	}
	return each
}

// ownersFolder returns where the owner's opt-out and limits are. A battery has one set, though it is in two fleets.
func (c Config) ownersFolder() folder { return folder(cmp.Or(c.beside, &c).State) }

// lastOnEither returns the later of a time in the folders of a battery's two devices.
func (c Config) lastOnEither(read func(folder) time.Time) time.Time {
	first := c.ownersFolder()
	return slices.MaxFunc([]time.Time{read(first), read(folder(first.path(downFolder)))}, time.Time.Compare)
}

func (c Config) checkDown() error {
	switch {
	case c.Down == nil:
	case c.Battery == nil:
		return field.Errorf("down", "down is for a battery: no other equipment can be made to draw more")
	case c.Down.Credential == "" || c.Down.Key == "":
		return field.Errorf("down", "down needs a credential, from the fleet that answers rises, and a key of its own")
	}
	return nil
}

// checkSide refuses a credential of a side that the file does not provide for.
func (c Config) checkSide(own api.Credential) error {
	switch side := own.Envelope.Side; {
	case side == plan.High && own.Kind != checkin.Battery:
		return fmt.Errorf("%s is of a fleet that answers rises, which only a battery can", c.Credential)
	case side == plan.High && c.Import == nil:
		return fmt.Errorf("%s is of a fleet that answers rises, by charging: give the site's import limit, as docs/agent.md shows", c.Credential)
	case c.Down != nil && (side == plan.High) != (c.beside != nil):
		return fmt.Errorf("%s is of a fleet that answers a %s in frequency: only the credential of the one that answers rises goes under down", c.Credential, side.Event())
	case c.beside == nil:
		return nil
	}
	switch first, err := c.beside.loadCredential(); {
	case err != nil:
		return err
	case first.Name != own.Name:
		return fmt.Errorf("the battery is %q in one fleet and %q in the other: enrol it under one name, by which its owner can opt out of both", first.Name, own.Name)
	case first.PublicKey == own.PublicKey:
		return errors.New("the battery has one key in both fleets, so a node of one could pass its reports to the other: enrol it there with a key of its own")
	}
	return nil
}
