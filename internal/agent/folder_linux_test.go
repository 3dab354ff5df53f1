package agent

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"prearm/internal/agent/optimiser"
	"prearm/protocol/unit"
)

// smallDisk returns a folder that is a file system of its own, and a function by which another program takes all of its room.
func smallDisk(t *testing.T) (dir folder, fill func()) {
	dir = folder(t.TempDir())
	if err := syscall.Mount("tmpfs", string(dir), "tmpfs", 0, "size=256k"); err != nil {
		t.Skip("this test needs leave to mount a file system, as root has:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(string(dir), 0) })
	return dir, func() {
		big, err := os.OpenFile(dir.path("big.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		for err == nil {
			_, err = big.Write(make([]byte, 4096))
		}
		if !errors.Is(errors.Join(err, big.Close()), syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
}

// R4000.
func TestAFullDiskBringsNoOldLimitsBack(t *testing.T) {
	dir, fill := smallDisk(t)
	inFile := Limits{ReservePercent: 20}
	dir.reserve(limitsFile)
	for _, percent := range []int{30, 90, 40, 100} {
		fill()
		err := dir.keepChoice(limitsFile, chosenLimits{Limits{ReservePercent: percent}, inFile})
		if found, lost := dir.limits(inFile); err != nil || lost != nil || found.ReservePercent != percent {
			t.Errorf("a reserve of %d%% got %v, and a restart finds %d%%: %v", percent, err, found.ReservePercent, lost)
		}
	}

	dir, fill = smallDisk(t)
	fill() // before the agent started
	dir.reserve(limitsFile)
	err := dir.keepChoice(limitsFile, chosenLimits{Limits{ReservePercent: 90}, inFile})
	if _, lost := dir.limits(inFile); err == nil || !errors.Is(lost, errLimitsLost) {
		t.Errorf("with no room at all it got %v, and a restart %v", err, lost)
	}
}

// R4000.
func TestAFullDiskBringsNoOldScheduleBack(t *testing.T) {
	now := unit.FromTime(time.Now())
	schedule := func(issued time.Duration, steps int) optimiser.Message {
		m := optimiser.Message{Issued: after(issued), Expires: after(24 * time.Hour)}
		for i := range steps {
			m.Steps = append(m.Steps, optimiser.Step{From: after(time.Duration(i) * time.Minute), Draw: new(1500.0)})
		}
		return m
	}
	for name, c := range map[string]struct {
		next  optimiser.Message
		want  error
		steps int
	}{
		"a cancel":        {optimiser.Message{Cancel: true}, nil, 0},
		"a short one":     {schedule(0, 2), nil, 2},
		"a very long one": {schedule(0, 1000), optimiser.ErrUnsaved, 0},
	} {
		dir, fill := smallDisk(t)
		desk, old := dir.openDesk(), schedule(-time.Hour, 1)
		if err := desk.Take(old, now); err != nil {
			t.Fatal(err)
		}
		fill()
		err := desk.Take(c.next, now)
		desk = dir.openDesk()
		if steps := len(desk.Schedule(now).Steps); !errors.Is(err, c.want) || steps != c.steps || !errors.Is(desk.Take(old, now), optimiser.ErrStale) {
			t.Errorf("%s got %v, and a restart finds %d steps, or takes the old one again", name, err, steps)
		}
	}
}
