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
	// The rest of these may be left out. StopsAtPercent is the charge at which the map's own command ends a discharge.
	MaxExport Signs `yaml:"max_export_w"`
	MaxImport Signs `yaml:"max_import_w"`
	Faults    Signs `yaml:"faults"`
	// Solar is the sum of these. DrawHasSolar says that Draw is the whole inverter's, and not the battery's alone.
	Solar          []Register `yaml:"solar_w"`
	DrawHasSolar   bool       `yaml:"draw_has_solar"`
	FloorPercent   *Register  `yaml:"floor_percent"`
	StopsAtPercent float64    `yaml:"stops_at_percent"`
	Hz             *Register  `yaml:"hz"`
	// FloorUnitLike is for firmware that counts FloorPercent either in percent or in tenths. It is another percentage in the same unit.
	FloorUnitLike *Register `yaml:"floor_unit_like"`
	// Held is not zero while a command is in force, and Timer is then its revert timer in seconds.
	Held  *Register `yaml:"held"`
	Timer *Register `yaml:"timer_s"`

	// Hold commands a draw. HoldCharging, if given, takes its place for a draw above zero.
	Hold         []Write `yaml:"hold"`
	HoldCharging []Write `yaml:"hold_charging"`
	Release      []Write `yaml:"release"`
}

// A Sign is a register by which an inverter shows a limit or a fault.
type Sign struct {
	Register `yaml:",inline"`
	// Unless lists the values that are no fault: only zero, if it is left out.
	Unless []float64 `yaml:"unless"`
	// MayBeBlank says that some models leave it at zero, which so counts only once it has shown something else.
	MayBeBlank bool `yaml:"may_be_blank"`
}

// Signs are written as a list, or as one alone.
type Signs []Sign

// UnmarshalYAML takes either form.
func (s *Signs) UnmarshalYAML(decode func(any) error) error {
	var list []any
	if decode(&list) == nil {
		return decode((*[]Sign)(s))
	}
	*s = make(Signs, 1)
	return decode(&(*s)[0])
}

// A Write puts either a fixed Value or one of the command's quantities in a register.
type Write struct {
	Register `yaml:",inline"`
	Value    *float64 `yaml:"value"`
	Set      Quantity `yaml:"set"`
	// Alone gives it a request of its own.
	Alone bool `yaml:"alone"`
}

// joins reports whether it goes in one request with the write before it, so that the inverter never sees half of a pair.
func (w Write) joins(before Write) bool {
	return !w.Alone && !before.Alone && slices.Equal(w.Model, before.Model) && w.At == before.At+before.format().words
}

func isOneRequest(writes []Write) bool {
	for i := 1; i < len(writes); i++ {
		if !writes[i].joins(writes[i-1]) {
			return false
		}
	}
	return true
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
	if c.Digest = shippedDigests[c.Name]; c.Digest == "" {
		c.Digest, err = digest(text)
	}
	return err
}

// shippedDigests are those that homes' probes have recorded. A shipped map keeps its digest when it is mended, or an
// upgraded agent would not run until someone had probed again. One that drove the equipment otherwise would need a new name.
var shippedDigests = map[string]string{
	"alpha-ess-smile": "bc09aee89c3e0a7d012e3c07ea0c233fa0f314c19b74ac062dc2cb6dcec3c2eb",
	"foxess-kh":       "76634198cf724d376df314568c80afc9e8814b5e6c713cba02da93367a37b2ed",
	"fronius-gen24":   "c343dc9666f6c259741759040afda6de74d6f80b726ba7809f66e3172ef2e1cd",
	"sunspec-124":     "3cac7fe3f62c21423ae23e62c7469f6edbe2a0b08dccdef03b3028bbb25d37f3",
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
	if !(m.StopsAtPercent >= 0 && m.StopsAtPercent <= 100) {
		errs = append(errs, field.Errorf("stops_at_percent", "stops_at_percent %g: use 0 to 100", m.StopsAtPercent))
	}
	names := []string{"charge_percent", "floor_percent", "floor_unit_like", "hz", "held", "timer_s"}
	for i, r := range []*Register{m.ChargePercent, m.FloorPercent, m.FloorUnitLike, m.Hz, m.Held, m.Timer} {
		if r != nil {
			errs = append(errs, field.Wrap(names[i], r.check()))
		}
	}
	for i, r := range m.Draw {
		errs = append(errs, field.Item("draw_w", i, r.check()))
	}
	for i, r := range m.Solar {
		errs = append(errs, field.Item("solar_w", i, r.check()))
	}
	for list, signs := range []Signs{m.MaxExport, m.MaxImport, m.Faults} {
		for _, s := range signs {
			errs = append(errs, field.Wrap([]string{"max_export_w", "max_import_w", "faults"}[list], s.check()))
		}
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
		if timer := slices.IndexFunc(hold, sets(Timer)); timer < 0 || timer > 0 && !isOneRequest(hold) || !slices.ContainsFunc(hold, sets(Draw)) {
			return m, errors.New("a hold must set timer_s first, and draw_w later, or both in its only request: an inverter with no revert timer cannot take part")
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
	case w.Or != nil, w.Times != nil:
		return fmt.Errorf("register %d: or, like times, is only for a register that is read", w.At)
	case w.Value != nil && w.Set == "", w.Value == nil && (w.Set == Draw || w.Set == Timer):
		return w.Register.check()
	}
	return fmt.Errorf("register %d: give either a value, or set: %s or %s", w.At, Draw, Timer)
}
