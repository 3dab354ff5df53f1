package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"prearm/battery"
	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A sharedBattery lets a device of each side command one battery, as though each had it to itself. The two responses
// add up, and neither shows in the other's baseline. They go opposite ways, so their sum is within the limits of both.
// See journal/over-frequency.md.
type sharedBattery struct {
	equipment Equipment
	// order returns the steward's. While that is Commanded, it has the sum and the baseline.
	order func() battery.Order
	// turn is a lock on the equipment and the rest.
	turn  chan struct{}
	holds [plan.High + 1]hold
	// rest is the last draw that showed no command.
	rest unit.Watts
	// devices has what each side's device last said. It needs no turn, since a device never waits.
	devices [plan.High + 1]struct{ resumed, answersGrid atomic.Bool }
	// tested is the command of the side whose test has the battery, or nil.
	tested atomic.Pointer[hold]
	// revoked says that either side's authority has ended the battery's service.
	revoked atomic.Bool
}

// A hold is one side's last command, in true watts.
type hold struct {
	draw   unit.Watts
	revert time.Duration
	ends   time.Time
}

func (h *hold) inForce() bool { return time.Now().Before(h.ends) }

// shows reports whether a state's draw may show a side's command. The device that gave it judges when it no longer does.
func (b *sharedBattery) shows(side plan.Side, s driver.State) bool {
	h := &b.holds[side]
	return h.inForce() || time.Since(h.ends) < resumeTimeout && (s.Held || !b.devices[side].resumed.Load())
}

func (h *hold) end() {
	if h.inForce() {
		h.ends = time.Now()
	}
}

func newSharedBattery(e Equipment, s *steward) *sharedBattery {
	return &sharedBattery{equipment: e, order: s.latest, turn: make(chan struct{}, 1)}
}

// A batterySide is a shared battery as one side sees it, in its mirror.
type batterySide struct {
	*sharedBattery
	side       plan.Side
	own, other *hold
}

func (b *sharedBattery) seenBy(side plan.Side) batterySide {
	return batterySide{b, side, &b.holds[side], &b.holds[plan.High-side]}
}

// confer passes on what the other side must know of this one's device, and makes a test give way to a real activation there,
// or to a test that began first. Opposite responses would cancel, and each side would report power that never flowed.
func (b batterySide) confer(d *device.Device, now unit.Instant) {
	if d.Testing() {
		b.tested.CompareAndSwap(nil, b.own)
	}
	if b.devices[plan.High-b.side].answersGrid.Load() || b.tested.Load() == b.other {
		d.AbandonTest(now)
	}
	if !d.AnswersTest(now) {
		b.tested.CompareAndSwap(b.own, nil)
	}
	b.devices[b.side].resumed.Store(d.Resumed(now))
	b.devices[b.side].answersGrid.Store(d.AnswersGrid())
}

// shareRevocation hands a battery back for good once either fleet has revoked it. The other fleet's device goes on
// checking in, so that its reports are saved and its share is given to others at once.
func (a *agent) shareRevocation(b batterySide, now unit.Instant) {
	if a.revoked {
		b.revoked.Store(true)
	} else if !a.revokedBeside && b.revoked.Load() {
		a.revokedBeside = true
		a.updateEquipment(now)
	}
}

func (b *sharedBattery) inTurn(ctx context.Context, do func() error) error {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b batterySide) Read(ctx context.Context) (s driver.State, err error) {
	err = b.inTurn(ctx, func() error {
		if s, err = b.equipment.Read(ctx); err == nil && !s.Held && !b.shows(plan.Low, s) && !b.shows(plan.High, s) {
			b.rest = s.Draw
		}
		s = b.view(s)
		return err
	})
	return s, err
}

// view takes the other side's response out of a true state, and mirrors what is left.
func (b batterySide) view(s driver.State) driver.State {
	switch o, other := b.order(), plan.High-b.side; {
	case o.Commanded:
		b.rest, s.Beside = o.Baseline, other.Draw(-o.Gives[other])
		if !b.own.inForce() && b.shows(other, s) && !s.Replaced {
			s.Held, s.RevertIn = false, 0
		}
	case b.own.inForce() && b.other.inForce():
		s.Beside = b.other.draw - b.rest
	case !b.own.inForce() && b.shows(plan.High-b.side, s) && b.other.ends.After(b.own.ends):
		if s.Beside = s.Draw - b.rest; !s.Replaced {
			s.Held, s.RevertIn = false, 0
		}
	}
	s.Side, s.Draw, s.Beside = b.side, b.side.Draw(s.Draw-s.Beside), b.side.Draw(s.Beside)
	if b.side == plan.High {
		s.MaxExport, s.MaxImport = s.MaxImport, s.MaxExport
	}
	return s
}

func (b batterySide) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	return b.inTurn(ctx, func() error {
		*b.own = hold{b.side.Draw(draw), revert, time.Now().Add(revert)} // a write whose answer is lost may be obeyed
		sum := b.own.draw
		if o := b.order(); o.Commanded {
			sum = o.Draw
		} else if b.other.inForce() {
			least, most := min(sum, b.other.draw), max(sum, b.other.draw) // each is within every limit
			sum = min(max(sum+b.other.draw-b.rest, least), most)
		}
		return b.command(ctx, sum, revert)
	})
}

func (b *sharedBattery) command(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	err := b.equipment.Hold(ctx, draw, revert)
	if errors.Is(err, driver.ErrTakenOver) {
		b.holds[plan.Low].end()
		b.holds[plan.High].end()
	}
	return err
}

func (b batterySide) Release(ctx context.Context) error {
	return b.letGo(ctx, func() error { return b.equipment.Release(ctx) })
}

func (b batterySide) Recall(ctx context.Context) (found driver.State, err error) {
	r, can := b.equipment.(recaller)
	if !can {
		return found, b.Release(ctx)
	}
	err = b.letGo(ctx, func() error {
		found, err = r.Recall(ctx)
		found = b.view(found)
		return err
	})
	return found, err
}

// letGo ends this side's command. It leaves the other's in force if there is one, and otherwise calls release.
func (b batterySide) letGo(ctx context.Context, release func() error) error {
	return b.inTurn(ctx, func() error {
		if b.own.end(); b.other.inForce() {
			return b.command(ctx, b.other.draw, b.other.revert)
		}
		return release()
	})
}

func (b batterySide) Reclaim(ctx context.Context, revert time.Duration, by time.Time) error {
	return b.inTurn(ctx, func() error {
		if b.other.inForce() {
			return nil // that has taken the place of any earlier command
		}
		return b.equipment.Reclaim(ctx, revert, by)
	})
}

// Close leaves the equipment to whoever opened it.
func (batterySide) Close() error { return nil }
