package agent

import (
	"context"
	"errors"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A sharedBattery lets a device of each side command one battery, as though each had it to itself. The two responses
// add up, and neither shows in the other's baseline. They go opposite ways, so their sum is within the limits of both.
// See journal/over-frequency.md.
type sharedBattery struct {
	equipment Equipment
	// turn is a lock on the equipment and the rest.
	turn  chan struct{}
	holds [plan.High + 1]hold
	// rest is the last draw that showed no command.
	rest unit.Watts
}

// A hold is one side's last command, in true watts.
type hold struct {
	draw   unit.Watts
	revert time.Duration
	ends   time.Time
}

func (h *hold) inForce() bool { return time.Now().Before(h.ends) }

// shows reports whether the draw may show the command.
func (h *hold) shows() bool { return time.Since(h.ends) < resumeTimeout }

func (h *hold) end() {
	if h.inForce() {
		h.ends = time.Now()
	}
}

func newSharedBattery(e Equipment) *sharedBattery {
	return &sharedBattery{equipment: e, turn: make(chan struct{}, 1)}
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
		if s, err = b.equipment.Read(ctx); err == nil && !s.Held && !b.own.shows() && !b.other.shows() {
			b.rest = s.Draw
		}
		s = b.view(s)
		return err
	})
	return s, err
}

// view takes the other side's response out of a true state, and mirrors what is left.
func (b batterySide) view(s driver.State) driver.State {
	switch {
	case b.own.inForce() && b.other.inForce():
		s.Beside = b.other.draw - b.rest
	case !b.own.inForce() && b.other.shows() && b.other.ends.After(b.own.ends):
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
		if b.other.inForce() {
			sum += b.other.draw - b.rest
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
