package regmap

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/sunspec"
	"prearm/protocol/unit"
)

// A memory is an inverter's registers. takes, if set, says how many of a write's registers it takes, or refuses it.
type memory struct {
	words  [1 << 16]uint16
	models map[uint16]uint16
	takes  func(at uint16, words []uint16) (int, error)
}

func (m *memory) Close() error { return nil }

func (m *memory) Read(_ modbus.Table, at, count uint16) ([]uint16, error) {
	return slices.Clone(m.words[at : at+count]), nil
}

func (m *memory) Write(at uint16, words ...uint16) (err error) {
	n := len(words)
	if m.takes != nil {
		n, err = m.takes(at, words)
	}
	copy(m.words[at:], words[:n])
	return err
}

func (m *memory) battery(t *testing.T, name string) *Battery {
	return &Battery{Config: loaded(t, name), server: server{link: m}}
}

// points are values by their SunSpec model and offset.
type points map[[2]uint16]uint16

func (m *memory) set(values points) {
	for at, value := range values {
		m.words[m.models[at[0]]+at[1]] = value
	}
}

// hybrid returns an inverter of 6 kW, with a battery of 5 kW.
func hybrid() *memory {
	m := &memory{models: map[uint16]uint16{}}
	m.words[40000], m.words[40001] = 0x5375, 0x6e53
	at, lengths := uint16(40002), map[uint16]uint16{103: 50, 120: 26, 121: 30, 123: 24, 124: 24, 160: 88}
	for _, id := range slices.Sorted(maps.Keys(lengths)) {
		m.models[id], m.words[at], m.words[at+1] = at, id, lengths[id]
		at += 2 + lengths[id]
	}
	m.set(points{{120, 3}: 6000, {120, 23}: 5000, {120, 25}: 5000, {121, 2}: 6000, {123, 4}: 1, {124, 2}: 5000, {124, 8}: 60, {124, 17}: 1})
	return m
}

// Promise 2.
func TestEveryLimitThatAnInverterPublishesIsRead(t *testing.T) {
	const unfit = "unfit"
	for name, c := range map[string]struct {
		change points
		want   string // the export, the import and the floor in percent
	}{
		"none":                      {nil, "5000 5000 0"},
		"sunshine":                  {points{{160, 21}: 3000, {160, 41}: 2500}, "500 5000 0"},
		"sunshine, in a response":   {points{{160, 21}: 5500, {160, 81}: 500}, "500 5000 0"},
		"more sun than it can use":  {points{{160, 21}: 7000}, "-1000 5000 0"},
		"a reserve":                 {points{{124, 7}: 50}, "5000 5000 50"},
		"a cold battery":            {points{{124, 2}: 2560}, "2560 2560 0"},
		"its ratings":               {points{{120, 23}: 1000, {120, 25}: 2000}, "2000 1000 0"},
		"an installer's limit":      {points{{121, 2}: 3680}, "3680 5000 0"},
		"a curtailment":             {points{{123, 5}: 30, {123, 9}: 1}, "1800 5000 0"},
		"one that is switched off":  {points{{123, 5}: 30}, "5000 5000 0"},
		"no charging from the grid": {points{{124, 17}: 0, {160, 21}: 700}, "5000 700 0"},
		"empty":                     {points{{124, 11}: 2}, "0 5000 0"},
		"full":                      {points{{124, 11}: 5}, "5000 0 0"},
		"a battery that is off":     {points{{124, 11}: 1}, unfit},
		"one that tests itself":     {points{{124, 11}: 7}, unfit},
		"a fault":                   {points{{103, 38}: 7}, unfit},
		"off the grid":              {points{{123, 4}: 0}, unfit},
		"not implemented":           {points{{120, 3}: 0xffff, {120, 26}: 0x8000, {123, 4}: 0xffff, {124, 7}: 0xffff, {124, 17}: 0xffff, {160, 41}: 0xffff}, "5000 5000 0"},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := hybrid()
			b := m.battery(t, "fronius-gen24")
			_, _ = b.Read(t.Context())
			m.set(c.change)
			time.Sleep(sunspec.LimitsLife)
			s, err := b.Read(t.Context())
			got := fmt.Sprint(err)
			if errors.Is(err, sunspec.ErrUnfit) {
				got = unfit
			} else if err == nil && s.MaxImport != nil {
				got = fmt.Sprintf("%d %d %d", *s.MaxExport, *s.MaxImport, 100*s.Floor/s.Capacity)
			}
			if got != c.want {
				t.Errorf("%s: got %s, want %s", name, got, c.want)
			}
		})
	}
}

func TestRegistersThatWereNeverFilledInAreNoLimit(t *testing.T) {
	m := hybrid()
	m.set(points{{120, 3}: 0, {120, 23}: 0, {120, 25}: 0, {123, 4}: 0})
	if s, err := m.battery(t, "sunspec-124").Read(t.Context()); err != nil || *s.MaxExport != 5000 || *s.MaxImport != 5000 {
		t.Errorf("read %+v, %v", s, err)
	}
	m.set(points{{123, 5}: 100})
	if _, err := m.battery(t, "sunspec-124").Read(t.Context()); !errors.Is(err, sunspec.ErrUnfit) {
		t.Errorf("one that fills in its controls, and is off the grid from the start: %v", err)
	}
}

func TestARateIsNeverOverItsWholeNorLeftBehind(t *testing.T) {
	m := hybrid()
	m.set(points{{124, 2}: 2560})
	b, rates := m.battery(t, "sunspec-124"), m.words[m.models[124]+12:][:2]
	if err := b.Hold(t.Context(), 5000, time.Second); err != nil || int16(rates[0]) != -100 || rates[1] != 100 {
		t.Errorf("the rates are %v, %v", rates, err)
	}
	if err := b.Release(t.Context()); err != nil || rates[0] != 100 || rates[1] != 100 {
		t.Errorf("after the release they are %v, %v", rates, err)
	}
}

func TestAMapsOwnFloorIsRead(t *testing.T) {
	m := new(memory)
	m.words[41011] = 30
	for name, percent := range map[string]unit.Joules{"foxess-kh": 30, "alpha-ess-smile": 10} {
		if s, err := m.battery(t, name).Read(t.Context()); err != nil || s.Floor != s.Capacity*percent/100 {
			t.Errorf("%s: read %+v, %v", name, s, err)
		}
	}
}

// smileB3 takes no parameter until its dispatch is started. Its last was to charge at 3 kW for an hour.
func smileB3() *memory {
	m := new(memory)
	copy(m.words[0x880:], []uint16{0, 0, 29000, 0, 32000, 2, 250, 0, 3600})
	m.takes = func(at uint16, words []uint16) (int, error) {
		if at != 0x880 && m.words[0x880] == 0 {
			return 0, nil
		}
		return len(words), nil
	}
	return m
}

func TestADispatchStartsWithItsOwnParameters(t *testing.T) {
	m := smileB3()
	err := m.battery(t, "alpha-ess-smile").Hold(t.Context(), -1000, 9*time.Second)
	if got := m.words[0x880:0x889]; err != nil || !slices.Equal(got, []uint16{1, 0, 33000, 0, 32000, 2, 25, 0, 9}) {
		t.Errorf("the dispatch is %v, %v", got, err)
	}
}

// Promise 7. The map is an owner's own, which starts the dispatch last.
func TestAnOldCommandThatWeRestartedIsHandedBack(t *testing.T) {
	for name, end := range map[string]func(*Battery) error{
		"a release": func(b *Battery) error { return b.Release(t.Context()) },
		"a renewal": func(b *Battery) error { return b.Hold(t.Context(), -1000, 9*time.Second) },
	} {
		m := smileB3()
		b := m.battery(t, "alpha-ess-smile")
		slices.Reverse(b.Map.Hold)
		if err := b.Hold(t.Context(), -1000, 9*time.Second); err != nil {
			t.Fatal(err)
		}
		if s, err := b.Read(t.Context()); err != nil || !s.Held || s.RevertIn != 0 {
			t.Errorf("read %+v, %v", s, err)
		}
		if err := end(b); m.words[0x880] != 0 || err != nil && !errors.Is(err, driver.ErrTakenOver) {
			t.Errorf("after %s the dispatch is %v, %v", name, m.words[0x880:0x889], err)
		}
	}
}

func TestAFoxESSIsWrittenOneRegisterAtATime(t *testing.T) {
	m := &memory{takes: func(_ uint16, words []uint16) (int, error) {
		if len(words) > 1 {
			return 0, errors.New("illegal address")
		}
		return 1, nil
	}}
	err := m.battery(t, "foxess-kh").Hold(t.Context(), -1000, 9*time.Second)
	if got := m.words[44000:44003]; err != nil || !slices.Equal(got, []uint16{1, 9, 1000}) {
		t.Errorf("the command is %v, %v", got, err)
	}
}

// Model 113 is model 103 in floating point.
func TestTheMapOfModel124ReadsAnInverterThatHasFloats(t *testing.T) {
	m := hybrid()
	m.set(points{{103, 0}: 113, {103, 22}: 0x44fa, {103, 24}: 0x4248}) // 2,000 W and 50 Hz
	b := m.battery(t, "sunspec-124")
	if s, err := b.Read(t.Context()); err != nil || s.Draw != -2000 {
		t.Errorf("it draws %d W: %v", s.Draw, err)
	}
	if hz := (&view{server: &b.server}).read(*b.Map.Hz); hz != 50 {
		t.Errorf("it reads %g Hz", hz)
	}
}

// H400. Some firmware counts the reserve in tenths of a percent, and some in whole ones.
func TestAnAlphaESSKeepsItsOwnReserve(t *testing.T) {
	for _, c := range []struct {
		reserve, chargesTo uint16
		percent            unit.Joules
	}{{500, 1000, 50}, {50, 100, 50}, {100, 1000, 10}, {100, 100, 100}, {300, 0, 30}, {30, 0, 30}, {4, 100, 10}, {0, 0, 10}} {
		m := new(memory)
		m.words[0x850], m.words[0x855] = c.reserve, c.chargesTo
		if s, err := m.battery(t, "alpha-ess-smile").Read(t.Context()); err != nil || s.Floor != s.Capacity*c.percent/100 {
			t.Errorf("%+v: the floor is %d J of %d: %v", c, s.Floor, s.Capacity, err)
		}
	}
}

// H3113, and promise 7.
func TestACommandWithNoTimerIsEndedOnlyIfItMayBeOurs(t *testing.T) {
	for _, name := range Names() {
		for _, owners := range []bool{false, true} {
			m := hybrid()
			b := m.battery(t, name)
			if err := b.Hold(t.Context(), -1000, 9*time.Second); err != nil {
				t.Fatal(err)
			}
			_, _ = b.Read(t.Context())
			command := map[Quantity]float64{Draw: -1000, Timer: 0}
			if owners {
				command[Draw] = 2000
			}
			if err := b.look(func(v *view) error { return v.write(b.Map.Hold, command) }); err != nil {
				t.Fatal(err)
			}
			before, _ := b.Read(t.Context())
			err := errors.Join(b.Hold(t.Context(), -1000, 9*time.Second), b.Release(t.Context()))
			if s, _ := b.Read(t.Context()); before.Replaced != owners || s.Held != owners || !errors.Is(err, driver.ErrTakenOver) {
				t.Errorf("%s, the owner's (%v): it read %+v, and then %+v, after %v", name, owners, before, s, err)
			}
		}
	}
}

// P3604. The values are those of the published models.
func TestOnlyAnInverterThatSaysItIsRunningIsFit(t *testing.T) {
	for point, good := range map[[2]uint16][]uint16{{103, 38}: {4, 5}, {124, 11}: {2, 3, 4, 5, 6}} {
		for _, value := range []uint16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 99, 0xffff} {
			synctest.Test(t, func(t *testing.T) {
				m := hybrid()
				b := m.battery(t, "sunspec-124")
				m.set(points{point: 4})
				_, _ = b.Read(t.Context())
				m.set(points{point: value})
				time.Sleep(sunspec.LimitsLife)
				if _, err := b.Read(t.Context()); (err == nil) != (slices.Contains(good, value) || value == 0xffff) {
					t.Errorf("with %d in %v it gets %v", value, point, err)
				}
			})
		}
	}
}
