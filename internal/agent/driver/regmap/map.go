// Package regmap drives a battery inverter through plain Modbus registers, which a map describes.
// A map is a YAML file, and docs/register-maps.md has its keys.
package regmap

import (
	"crypto/sha256"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"prearm/internal/sys/textfile"
	"prearm/internal/sys/yamlfile"
	"prearm/protocol/field"
)

//go:embed maps/*.yaml
var shipped embed.FS

// Config names a map, and adds what registers seldom say.
type Config struct {
	// Name is that of a shipped map, and File the path of any other.
	Name        string  `yaml:"name"`
	File        string  `yaml:"file"`
	CapacityKWh float64 `yaml:"capacity_kwh"`
	// Load sets Map, and its Digest, which comments and layout do not change.
	Map    Map    `yaml:"-"`
	Digest string `yaml:"-"`
}

// A Map says where one kind of inverter keeps what the agent needs.
type Map struct {
	// Draw is the sum of these, in watts taken from the grid.
	Draw          []Register `yaml:"draw_w"`
	ChargePercent *Register  `yaml:"charge_percent"`
	// These two may be left out.
	MaxExport *Register `yaml:"max_export_w"`
	Hz        *Register `yaml:"hz"`
	// Held is not zero while a command is in force, and Timer is then its revert timer in seconds.
	Held  *Register `yaml:"held"`
	Timer *Register `yaml:"timer_s"`

	// Hold commands a draw. HoldCharging, if given, takes its place for a draw above zero.
	Hold         []Write `yaml:"hold"`
	HoldCharging []Write `yaml:"hold_charging"`
	Release      []Write `yaml:"release"`
}

// A Write puts either a fixed Value or one of the command's quantities in a register.
type Write struct {
	Register `yaml:",inline"`
	Value    *float64 `yaml:"value"`
	Set      Quantity `yaml:"set"`
}

// A Quantity is a part of a command.
type Quantity string

// The quantities.
const (
	Draw  Quantity = "draw_w"
	Timer Quantity = "timer_s"
)

// Names lists the shipped maps.
func Names() []string {
	paths, _ := fs.Glob(shipped, "maps/*.yaml") // the pattern is sound
	for i, path := range paths {
		paths[i] = strings.TrimSuffix(strings.TrimPrefix(path, "maps/"), ".yaml")
	}
	return paths
}

// Load reads and checks the map that c names.
func (c *Config) Load() (err error) {
	var text []byte
	switch {
	case !(c.CapacityKWh > 0 && c.CapacityKWh < 1e6):
		return errors.New("give the battery's capacity_kwh, or no offer can be worked out")
	case c.Name == "" && c.File != "":
		text, err = textfile.Read(c.File)
	case c.File == "" && slices.Contains(Names(), c.Name):
		text, err = shipped.ReadFile("maps/" + c.Name + ".yaml")
	default:
		return fmt.Errorf("give either a file, or the name of one of these maps: %s", strings.Join(Names(), ", "))
	}
	if err != nil {
		return err
	}
	if c.Map, err = parse(text); err != nil {
		return fmt.Errorf("%s: %w", c.Name+c.File, yamlfile.Locate(text, err))
	}
	c.Digest, err = digest(text)
	return err
}

// digest hashes the file's own values, and not the Map, so that a new key asks for no new probe.
func digest(text []byte) (string, error) {
	var values any
	if err := yamlfile.Decode(text, &values); err != nil {
		return "", err
	}
	plain, err := json.Marshal(values)
	return fmt.Sprintf("%x", sha256.Sum256(plain)), err
}

func parse(text []byte) (m Map, err error) {
	if err := yamlfile.Decode(text, &m); err != nil {
		return m, err
	}
	if len(m.Draw) == 0 || m.ChargePercent == nil || m.Held == nil || m.Timer == nil || len(m.Release) == 0 {
		return m, errors.New("a map needs draw_w, charge_percent, held, timer_s, hold and release")
	}
	if m.HoldCharging == nil {
		m.HoldCharging = m.Hold
	}
	var errs []error
	names := []string{"charge_percent", "max_export_w", "hz", "held", "timer_s"}
	for i, r := range []*Register{m.ChargePercent, m.MaxExport, m.Hz, m.Held, m.Timer} {
		if r != nil {
			errs = append(errs, field.Wrap(names[i], r.check()))
		}
	}
	for i, r := range m.Draw {
		errs = append(errs, field.Item("draw_w", i, r.check()))
	}
	lists := []string{"hold", "hold_charging", "release"}
	for list, writes := range [][]Write{m.Hold, m.HoldCharging, m.Release} {
		for i, w := range writes {
			errs = append(errs, field.Item(lists[list], i, w.check()))
		}
	}
	sets := func(q Quantity) func(Write) bool { return func(w Write) bool { return w.Set == q } }
	for _, hold := range [][]Write{m.Hold, m.HoldCharging} {
		// If the agent dies between two writes, it must not leave a command that has no timer (promise 7).
		if slices.IndexFunc(hold, sets(Timer)) != 0 || !slices.ContainsFunc(hold, sets(Draw)) {
			return m, errors.New("a hold must set timer_s first, and draw_w later: an inverter with no revert timer cannot take part")
		}
	}
	if slices.ContainsFunc(m.Release, func(w Write) bool { return w.Set != "" }) {
		return m, field.Errorf("release", "a release can write only fixed values")
	}
	return m, errors.Join(errs...)
}

func (w Write) check() error {
	switch {
	case w.Input:
		return fmt.Errorf("register %d: an input register cannot be written", w.At)
	case w.Value != nil && w.Set == "", w.Value == nil && (w.Set == Draw || w.Set == Timer):
		return w.Register.check()
	}
	return fmt.Errorf("register %d: give either a value, or set: %s or %s", w.At, Draw, Timer)
}
