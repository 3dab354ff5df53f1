package regmap

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/emulator"
	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/sunspec"
	"prearm/protocol/unit"
)

func loaded(t *testing.T, name string) Config {
	c := Config{Name: name, CapacityKWh: 13.5}
	if err := c.Load(); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestEveryMapAgainstPymodbus(t *testing.T) {
	for _, name := range Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer, url := emulator.Inverter(t)
			b, err := New(modbus.Address{URL: url}, loaded(t, name))
			if err != nil {
				t.Fatal(err)
			}
			defer b.Close()
			expect := func(err error, draw unit.Watts, revert time.Duration) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
				peer.Await(draw, draw, 5*time.Second)
				want := driver.State{Draw: draw, Held: revert > 0, RevertIn: revert, Stored: 10_800 * driver.WattHour, Capacity: 13_500 * driver.WattHour}
				got, err := b.Read(t.Context())
				if got.MaxExport != nil && *got.MaxExport == 5000 && *got.MaxImport == 5000 {
					got.MaxExport, got.MaxImport = nil, nil
				}
				if name == "alpha-ess-smile" {
					want.Floor = want.Capacity / 10
				}
				if err != nil || got != want {
					t.Fatalf("read %+v, %v; want %+v", got, err, want)
				}
			}
			peer.Set("own_export", -1200)
			expect(nil, 1200, 0)
			expect(b.Hold(t.Context(), -3000, 55*time.Second), -3000, 55*time.Second)
			expect(b.Hold(t.Context(), 500, 55*time.Second), 500, 55*time.Second)
			expect(b.Release(t.Context()), 1200, 0)

			// A second controller can neither write over it nor release it, but a new agent reclaims it.
			other, _ := New(modbus.Address{URL: url}, b.Config)
			defer other.Close()
			expect(b.Hold(t.Context(), -3000, time.Minute), -3000, 59*time.Second)
			if err := other.Hold(t.Context(), -1000, 10*time.Second); !errors.Is(err, driver.ErrTakenOver) {
				t.Errorf("a command over another's gives %v", err)
			}
			expect(errors.Join(other.Release(t.Context()), other.Reclaim(t.Context(), 10*time.Second, time.Time{})), -3000, 59*time.Second)
			expect(other.Reclaim(t.Context(), time.Minute, time.Time{}), 1200, 0)
			expect(errors.Join(b.Release(t.Context()), b.Hold(t.Context(), -3000, time.Minute)), -3000, 59*time.Second)
			found, err := b.Recall(t.Context())
			if expect(err, 1200, 0); found.Draw != -3000 {
				t.Errorf("a recall finds %+v", found)
			}
			if f, err := b.Poll(); (err == nil && f >= 49_998 && f <= 50_002) != (b.Map.Hz != nil) {
				t.Errorf("the frequency is %v, %v", f, err)
			}

			// Left alone, it lets go.
			err = b.Hold(t.Context(), -2000, time.Second)
			peer.Await(-2000, -2000, 5*time.Second)
			expect(err, 1200, 0)
		})
	}
}

// A bank's registers all read the same, and its writes fail.
type bank struct {
	word    uint16
	written []uint16 // addresses
}

func (b *bank) Close() error { return nil }

func (b *bank) Read(_ modbus.Table, _, count uint16) ([]uint16, error) {
	return slices.Repeat([]uint16{b.word}, int(count)), nil
}

func (b *bank) Write(address uint16, _ ...uint16) error {
	b.written = append(b.written, address)
	return errors.New("timed out")
}

func TestNoSetpointIsWrittenUnlessItsTimerWas(t *testing.T) {
	link := &bank{}
	err := (&Battery{Config: loaded(t, "foxess-kh"), server: server{link: link}}).Hold(t.Context(), -1000, time.Second)
	if err == nil || len(link.written) != 1 || link.written[0] != 44001 {
		t.Errorf("wrote at %v, with error %v", link.written, err)
	}
}

func TestNonsenseIsNeitherWrittenNorBelieved(t *testing.T) {
	link := &bank{}
	b := &Battery{Config: loaded(t, "foxess-kh"), server: server{link: link}}
	if err := b.Hold(t.Context(), -40_000, time.Second); err == nil || len(link.written) > 0 {
		t.Errorf("40 kW in 16 bits: wrote at %v, with error %v", link.written, err)
	}
	for _, link.word = range []uint16{0x8000, 0xffff, 800} {
		if s, err := b.Read(t.Context()); err == nil {
			t.Errorf("where every register reads %#x, believed %+v", link.word, s)
		}
	}
}

func TestWordsGoInEitherOrder(t *testing.T) {
	r := Register{Format: "float32", LowWordFirst: true}
	words, err := r.encode(-1500)
	if err != nil || words[0] != 0x8000 || words[1] != 0xc4bb {
		t.Fatalf("encoded as %#x, %v", words, err)
	}
	if got, err := r.decode(words); err != nil || got != -1500 {
		t.Errorf("decoded as %v, %v", got, err)
	}
}

func TestAnUnsafeMapIsRefused(t *testing.T) {
	sound, _ := shipped.ReadFile("maps/foxess-kh.yaml")
	for _, c := range [][3]string{
		{"", "", ""},
		{"  - {at: 44001, set: timer_s}\n", "", "timer_s first"},
		{"hold:\n", "hold:\n  - {at: 44000, value: 1}\n", "timer_s first"},
		{"set: draw_w", "set: watts", "draw_w later"},
		{"value: 1}", "value: 1, set: draw_w}", "either a value"},
		{"value: 0}", "set: draw_w}", "only fixed values"},
		{"value: 0}", "value: 0, input: true}", "cannot be written"},
		{"int16", "int8", `format "int8"`},
		{"held: {at: 44000}\n", "", "a map needs"},
		{"held:", "helt:", "helt"},
	} {
		config := Config{File: filepath.Join(t.TempDir(), "own.yaml"), CapacityKWh: 10}
		err := errors.Join(os.WriteFile(config.File, []byte(strings.Replace(string(sound), c[0], c[1], 1)), 0o600), config.Load())
		if (err == nil) != (c[2] == "") || err != nil && !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

// A counter counts a link's reads.
type counter struct {
	sunspec.Registers
	reads int
}

func (c *counter) Read(table modbus.Table, address, count uint16) ([]uint16, error) {
	c.reads++
	return c.Registers.Read(table, address, count)
}

// So a value agrees with its scale factor, and a command waits for one read.
func TestEachSunSpecModelIsReadInOneRequest(t *testing.T) {
	_, url := emulator.Inverter(t)
	b, _ := New(modbus.Address{URL: url}, loaded(t, "sunspec-124"))
	defer b.Close()
	_, _ = b.Read(t.Context())
	link := &counter{Registers: b.link}
	b.link = link
	_, err := b.Read(t.Context())
	if err := errors.Join(err, b.Hold(t.Context(), -1000, time.Second)); err != nil || link.reads != 3 {
		t.Errorf("a reading and a command took %d reads, %v", link.reads, err)
	}
}

func TestOnlyAMapsValuesChangeItsDigest(t *testing.T) {
	first, _ := digest([]byte("held: {at: 0x10, scale: 2}"))
	same, _ := digest([]byte("# a remark\nheld:\n  scale: 2\n  at: 16"))
	if other, _ := digest([]byte("held: {at: 17, scale: 2}")); first != same || first == other {
		t.Errorf("got %s, %s and %s", first, same, other)
	}
}
