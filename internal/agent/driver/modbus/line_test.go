package modbus

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// openUnits returns links to units 1 and 2 of a server that takes one connection at a time.
func openUnits(t *testing.T, answer func(n int, request []byte) []byte) (first, second *Link) {
	url := serve(t, answer)
	first, _ = NewLink(Address{URL: url})
	second, _ = NewLink(Address{URL: url, Unit: new(uint8(2))})
	t.Cleanup(func() { first.Close(); second.Close() })
	return first, second
}

func TestUnitsAtOneAddressShareItsOnlyConnection(t *testing.T) {
	first, second := openUnits(t, func(_ int, q []byte) []byte { return []byte{q[0], q[1], 2, 0, q[0]} })
	read := func(link *Link) {
		for range 50 {
			if r, err := link.Read(Holding, 0, 1); err != nil || r[0] != uint16(link.unit) {
				t.Errorf("unit %d gives %v, %v", link.unit, r, err)
				return
			}
		}
	}
	var both sync.WaitGroup
	both.Go(func() { read(first) })
	both.Go(func() { read(second) })
	both.Wait()
	first.Close()
	read(second)
}

// Promise 1. Some servers need seconds before they answer on a new connection.
func TestOneUnitsTroubleHangsUpOnNoOther(t *testing.T) {
	for name, trouble := range map[string][]byte{"busy": {2, 0x83, 6}, "no such function": {2, 0x83, 1}, "gone from its gateway": {2, 0x83, 11}, "silent": nil} {
		first, second := openUnits(t, func(n int, q []byte) []byte {
			if q[0] == 2 {
				return trouble
			}
			return []byte{q[0], q[1], 2, 0, byte(n)}
		})
		_, _ = first.Read(Holding, 0, 1)
		_, failure := second.Read(Holding, 0, 1)
		if r, err := first.Read(Holding, 0, 1); failure == nil || err != nil || r[0] != 2 {
			t.Errorf("after the other was %s, the request's number on its connection is %v, %v", name, r, err)
		}
	}
}

// Promise 1. Each request that goes unanswered holds the line for 0.4 s.
func TestADeadUnitIsSeldomAskedWhileAnotherAnswers(t *testing.T) {
	first, second := openUnits(t, func(_ int, q []byte) []byte {
		if q[0] == 2 {
			return []byte{2, 0x83, 11}
		}
		return []byte{q[0], q[1], 2, 0, 0}
	})
	asked := func() bool {
		_, _ = first.Read(Holding, 0, 1)
		_, err := second.Read(Holding, 0, 1)
		return !errors.Is(err, errDead)
	}
	age := func(from, to time.Duration) {
		s := first.line.silences[2]
		first.line.silences[2] = silence{s.from.Add(-from), s.to.Add(-to)}
	}
	if _ = asked(); !asked() {
		t.Fatal("it is given up at once")
	}
	if age(deadAfter, 0); asked() {
		t.Error("it is still asked")
	}
	if age(deadRetry, deadRetry); !asked() {
		t.Error("it is never asked again")
	}
}

func TestASerialPortIsOneLineUnderAnyOfItsPaths(t *testing.T) {
	port, alias := filepath.Join(t.TempDir(), "ttyUSB0"), filepath.Join(t.TempDir(), "by-id")
	if err := errors.Join(os.WriteFile(port, nil, 0o600), os.Symlink(port, alias)); err != nil {
		t.Fatal(err)
	}
	if a, b := (Address{URL: "rtu://" + port}), (Address{URL: "rtu://" + alias}); a.Line() != b.Line() {
		t.Errorf("%s is not %s", a.Line(), b.Line())
	}
}

// H5101. Its next request may take the lock before its neighbour's, which has been waiting.
func TestASilentUnitNeverHoldsTheLineTwiceRunning(t *testing.T) {
	sound, silent := openUnits(t, func(_ int, q []byte) []byte {
		if q[0] == 2 {
			return nil
		}
		return []byte{q[0], q[1], 2, 0, 0}
	})
	_, _ = sound.Read(Holding, 0, 1)
	_, _ = silent.Read(Holding, 0, 1)
	sound.line.heard[1], sound.line.yields[2] = time.Now(), sound.line.yields[2].Add(time.Minute) // however slow this machine is
	if _, err := silent.Read(Holding, 0, 1); !errors.Is(err, errDead) {
		t.Errorf("its second try got %v", err)
	}
	clear(sound.line.heard)
	if _, err := silent.Read(Holding, 0, 1); errors.Is(err, errDead) {
		t.Error("it gives way to nobody")
	}
}
