package regmap

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	library "github.com/simonvetter/modbus"

	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/sunspec"
)

// ownersInverter has settings of its owner's under every shipped map, and no command in force.
func ownersInverter() *memory {
	m := hybrid()
	m.set(points{{124, 12}: 0, {124, 13}: 70, {124, 15}: 0})
	copy(m.words[0x880:], []uint16{0, 0, 29000, 0, 32000, 2, 250, 0, 3600})
	copy(m.words[44000:], []uint16{0, 60, 500})
	return m
}

// Promise 7. A timer that is left behind ends the owner's own next command.
func TestEverySettingThatACommandWroteOverIsPutBack(t *testing.T) {
	for _, name := range Names() {
		for ending, end := range map[string]func(m *memory, b *Battery, file string) error{
			"a release": func(_ *memory, b *Battery, _ string) error {
				err := b.Release(t.Context())
				_, unread := b.Read(t.Context())
				return errors.Join(err, unread)
			},
			"a probe's end": func(_ *memory, b *Battery, _ string) error { return errors.Join(b.Release(t.Context()), b.Close()) },
			"a crash": func(m *memory, _ *Battery, file string) error {
				synctest.Wait()
				next := m.battery(t, name)
				next.KeepSettingsIn(file)
				err := next.Reclaim(t.Context(), 10*time.Second, time.Time{})
				_, unread := next.Read(t.Context())
				return errors.Join(err, unread)
			},
		} {
			file := filepath.Join(t.TempDir(), "settings")
			synctest.Test(t, func(t *testing.T) {
				m := ownersInverter()
				before, b := m.words, m.battery(t, name)
				b.KeepSettingsIn(file)
				err := errors.Join(b.Hold(t.Context(), -1000, 10*time.Second), b.Hold(t.Context(), 2000, 10*time.Second))
				if m.words == before {
					t.Fatalf("%s was not commanded: %v", name, err)
				}
				if err := errors.Join(err, end(m, b, file)); err != nil || m.words != before {
					t.Errorf("%s is not as it was after %s: %v", name, ending, err)
				}
			})
		}
	}
}

// Promise 7. With its timer put back to none, a command that is still in force would never end.
func TestNothingIsPutBackUnderACommand(t *testing.T) {
	for name, meddle := range map[string]func(*memory){
		"ours, whose release was ignored": func(m *memory) { m.set(points{{124, 5}: 3}) },
		"another's, which has ended":      func(m *memory) { m.set(points{{124, 12}: 5, {124, 15}: 900}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			m := ownersInverter()
			b := m.battery(t, "sunspec-124")
			_, _ = b.Hold(t.Context(), -1000, 10*time.Second), b.Release(t.Context())
			meddle(m)
			before := m.words
			if _, err := b.Read(t.Context()); errors.Join(err, b.Close()) != nil || m.words != before {
				t.Errorf("under %s, the registers were written: %v", name, err)
			}
		})
	}
}

// Promise 2.
func TestAnAlphaESSAndAFoxESSOfferOnlyWhatTheySayTheyCanGive(t *testing.T) {
	type words map[uint16]uint16
	const alpha, fox, unfit = "alpha-ess-smile", "foxess-kh", "unfit"
	sound := words{
		0x100: 1000, 0x111: 500, 0x112: 500, 0x12c: 5000, 0x12d: 5000, 0x440: 1,
		31020: 2500, 31025: 200, 31026: 200, 31027: 3, 41007: 500, 41008: 500,
	}
	for _, c := range []struct {
		name   string
		change words
		want   string // the export, the import, the panels' part of the output, and whether the draw has theirs
	}{
		{alpha, nil, "5000 5000 0 false"},
		{alpha, words{0x12d: 1200}, "1200 5000 0 false"},
		{alpha, words{0x12d: 0}, "0 5000 0 false"},
		{alpha, words{0x111: 0, 0x112: 80}, "800 0 0 false"},
		{alpha, words{0x420: 3000, 0x424: 1500}, "5000 5000 4500 false"},
		{alpha, words{0x440: 2}, unfit},
		{alpha, words{0x440: 0}, unfit},
		{alpha, words{0x11f: 4}, unfit},
		{fox, nil, "5000 5000 0 false"},
		{fox, words{31026: 40}, "1000 5000 0 false"},
		{fox, words{41008: 0, 41007: 80}, "0 2000 0 false"},
		{fox, words{31002: 3000}, "5000 2000 0 true"},
		{fox, words{31027: 4}, unfit},
		{fox, words{31027: 5}, unfit},
	} {
		for _, holes := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				m := new(memory)
				b := m.battery(t, c.name)
				if holes {
					b.link = holed{m}
				}
				for _, change := range []words{sound, c.change} {
					_, _ = b.Read(t.Context())
					for at, value := range change {
						m.words[at] = value
					}
					time.Sleep(sunspec.LimitsLife)
				}
				s, err := b.Read(t.Context())
				got := fmt.Sprint(err)
				if errors.Is(err, sunspec.ErrUnfit) {
					got = unfit
				} else if err == nil && s.MaxExport != nil {
					got = fmt.Sprint(*s.MaxExport, *s.MaxImport, s.SharesOutput, s.Solar)
				}
				if got != c.want {
					t.Errorf("%s with %v: got %s, want %s", c.name, c.change, got, c.want)
				}
			})
		}
	}
}

// A holed inverter refuses to read registers together.
type holed struct{ *memory }

func (h holed) Read(table modbus.Table, at, count uint16) ([]uint16, error) {
	if count > 2 {
		return nil, library.ErrIllegalDataAddress
	}
	return h.memory.Read(table, at, count)
}

// A blanking inverter answers one read of a register with zeros, from that register on.
type blanking struct {
	*memory
	at uint16
}

func (b *blanking) Read(table modbus.Table, at, count uint16) ([]uint16, error) {
	words, err := b.memory.Read(table, at, count)
	if at <= b.at && b.at < at+count {
		clear(words[b.at-at:])
		b.at = 0
	}
	return words, err
}

// Promise 1.
func TestOneBlankAnswerNeitherStandsNorEndsACommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := hybrid()
		b, link := m.battery(t, "sunspec-124"), &blanking{memory: m}
		b.link = link
		_ = b.Hold(t.Context(), -1000, 10*time.Second)
		_, _ = b.Read(t.Context())
		link.at = m.models[124]
		if s, err := b.Read(t.Context()); err == nil {
			t.Errorf("of a blank model, it believed %+v", s)
		}
		link.at = m.models[124] + 5
		if err := b.Hold(t.Context(), -1000, 10*time.Second); err != nil {
			t.Errorf("a renewal gives %v", err)
		}
		time.Sleep(sunspec.LimitsLife)
		link.at = m.models[121] + 2
		var limits []any
		for range 2 {
			s, _ := b.Read(t.Context())
			limits = append(limits, int(*s.MaxExport))
		}
		if !slices.Equal(limits, []any{0, 5000}) {
			t.Errorf("its limit reads %v", limits)
		}
	})
}

func TestAMeterThatHasNotMeasuredIsNotBelieved(t *testing.T) {
	meter := Meter{server{link: &bank{word: 0x7fff}}, []Register{{Format: "int16"}}}
	if w, err := meter.Draw(); err == nil {
		t.Errorf("the site draws %d W", w)
	}
}
