package flash

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// A card is a medium on which a failed write leaves each sector that it
// touched old, new or scrambled.
type card struct {
	bytes  []byte
	tear   *rand.Rand // if set, the next write fails
	writes [ringSize / pageSize]int
}

func newCard() *card { return &card{bytes: make([]byte, ringSize)} }

func (c *card) ReadAt(b []byte, at int64) (int, error) { return copy(b, c.bytes[at:]), nil }
func (c *card) Close() error                           { return nil }

func (c *card) WriteAt(b []byte, at int64) (int, error) {
	for i := 0; i < len(b); i += pageSize {
		c.writes[(int(at)+i)/pageSize]++
	}
	tear := c.tear
	c.tear = nil
	if tear == nil {
		return copy(c.bytes[at:], b), nil
	}
	const sector = 512
	for i := 0; i < len(b); i += sector {
		switch to := c.bytes[int(at)+i:][:sector]; tear.IntN(3) {
		case 0:
			copy(to, b[i:])
		case 1:
			for j := range to {
				to[j] = byte(tear.Int())
			}
		}
	}
	return 0, errors.New("input/output error")
}

func TestAPowerCutLeavesTheLastValueSavedOrALaterOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCard()
		ring, _, _ := load(c)
		allowed := [][]byte{nil}
		for step := range 150 {
			size := rapid.OneOf(rapid.IntRange(1, 300), rapid.IntRange(1, MaxValue)).Draw(t, "size")
			value := bytes.Repeat([]byte{byte(step)}, size)
			if seed := rapid.Uint64Range(0, 200).Draw(t, "tear"); seed < 150 {
				c.tear = rand.New(rand.NewPCG(seed, 0))
			}
			if ring.Save(value) == nil {
				allowed = nil
			}
			allowed = append(allowed, value)

			rebooted, got, err := load(c)
			if err != nil || !slices.ContainsFunc(allowed, func(v []byte) bool { return bytes.Equal(v, got) }) {
				t.Fatalf("step %d: found %d bytes %.4x, error %v", step, len(got), got, err)
			}
			if rapid.IntRange(0, 9).Draw(t, "reboot") == 9 {
				ring = rebooted
			}
		}
	})
}

func TestASaveWritesOnePageAndWearIsEven(t *testing.T) {
	c := newCard()
	ring, _, _ := load(c)
	for range 10 * len(c.writes) {
		if err := ring.Save(make([]byte, 200)); err != nil {
			t.Fatal(err)
		}
	}
	if least, most := slices.Min(c.writes[:]), slices.Max(c.writes[:]); least != 10 || most != 10 {
		t.Errorf("pages were written %d to %d times, want 10", least, most)
	}
}

func TestOpenFinishesAHalfMadeFileAndLocksIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	if err := os.WriteFile(path, make([]byte, 5000), 0o600); err != nil {
		t.Fatal(err)
	}
	ring, value, err := Open(path)
	if err != nil || value != nil {
		t.Fatalf("got %q, %v", value, err)
	}
	if _, _, err := Open(path); !errors.Is(err, ErrInUse) {
		t.Errorf("a second Open: %v", err)
	}
	if err := errors.Join(ring.Save([]byte("kept")), ring.Close()); err != nil {
		t.Fatal(err)
	}
	ring, value, err = Open(path)
	if err != nil || string(value) != "kept" {
		t.Fatalf("got %q, %v", value, err)
	}
	ring.Close()
}

func FuzzLoad(f *testing.F) {
	f.Add(encode(7, []byte("value"))[:40], uint8(63))
	f.Fuzz(func(t *testing.T, damage []byte, page uint8) {
		c := newCard()
		copy(c.bytes[int(page)*pageSize%ringSize:], damage)
		ring, _, err := load(c)
		if err = errors.Join(err, ring.Save([]byte("new"))); err != nil {
			t.Fatal(err)
		}
		if _, got, _ := load(c); string(got) != "new" {
			t.Errorf("found %q", got)
		}
	})
}
