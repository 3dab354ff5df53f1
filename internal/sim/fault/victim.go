package fault

import (
	"errors"
	"time"

	"prearm/internal/sim/scenario"
)

// A victim is a node, and a count of the faults in effect on it.
type victim struct {
	node Node
	// idle is closed when all of the node's jobs are done. Each node has its own queue of jobs, so a
	// slow node delays no other's fault.
	idle chan struct{}

	// Only the running job uses the remaining fields.
	down, paused int
	ahead        time.Duration
	err          error
}

// then does job after the node's earlier ones, and returns a channel that is
// closed when it has.
func (v *victim) then(job func() error) chan struct{} {
	before, done := v.idle, make(chan struct{})
	v.idle = done
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		v.err = errors.Join(v.err, job())
	}()
	return done
}

func (v *victim) running() bool { return v.down == 0 && v.paused == 0 }

func (v *victim) strike(f scenario.Fault, label int) error {
	switch f.Do {
	case scenario.Kill:
		v.kill()
	case scenario.Wipe:
		v.kill()
		return v.node.WipeDisk()
	case scenario.Rollback:
		v.kill()
		return v.node.RestoreDisk(label)
	case scenario.Upgrade:
		v.down++
		return v.node.Upgrade()
	case scenario.Pause:
		v.pause()
	case scenario.Clock:
		v.ahead += f.By
		return v.node.SetClock(v.ahead)
	default: // isolating, starving and throttling are done around the node
	}
	return nil
}

func (v *victim) pause() {
	if v.running() {
		v.node.Pause()
	}
	v.paused++
}

func (v *victim) resume() {
	v.paused--
	if v.running() {
		v.node.Resume()
	}
}

func (v *victim) kill() {
	v.down++
	if v.down == 1 {
		v.node.Kill()
	}
}

func (v *victim) undo(f scenario.Fault) error {
	switch f.Do {
	case scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.Upgrade:
		v.down--
		if v.down > 0 {
			return nil
		}
		if err := v.node.Start(); err != nil {
			return err
		}
		if v.paused > 0 {
			v.node.Pause()
		}
	case scenario.Pause:
		v.resume()
	case scenario.Clock:
		v.ahead -= f.By
		return v.node.SetClock(v.ahead)
	default: // isolating, starving and throttling are done around the node
	}
	return nil
}

// copyDisk pauses the node while it copies, so that the copy is of a single moment: the folder that a
// crash would have left.
func (v *victim) copyDisk(label int) error {
	if v.running() {
		v.node.Pause()
		defer v.node.Resume()
	}
	return v.node.CopyDisk(label)
}
