package shelly

import (
	"context"
	"time"
)

// A relay has one timer, and no command that depends on its state. So a boost that begins between a look and a
// command is wiped, and only the relay's notification tells of it. It is then set again (promise 7).

// maxNoticeDelay is how late a notification may come, and yet be of a boost that a command wiped.
const maxNoticeDelay = time.Second

// A boost is a timer that the owner has set to turn the heater off.
type boost struct{ heard, ends time.Time }

// A blindSpot is the time from a look until the commands that followed it had been answered.
type blindSpot struct{ from, to time.Time }

// noteCommand is for a command that has just been answered, or given up.
func (r *Relay) noteCommand() {
	if time.Since(r.blind.to) > r.noticeDelay {
		r.blind.from = r.looked
	}
	r.blind.to = time.Now()
}

// wiped reports whether a command of ours has wiped a boost, given a status that was asked for after that was heard of.
func (r *Relay) wiped(b *boost, s switchStatus) bool {
	inBlindSpot := b.heard.After(r.blind.from) && b.heard.Before(r.blind.to.Add(r.noticeDelay))
	asWeLeftIt := s.Output && s.Timer <= 0 || !s.Output && s.marked(r.timer)
	return inBlindSpot && asWeLeftIt && time.Until(b.ends) > time.Second
}

// look returns the status, after it has put back any boost that was wiped.
func (r *Relay) look(ctx context.Context) (switchStatus, error) {
	b := r.boost.Load()
	status, err := r.status(ctx)
	if b == nil || err != nil {
		return status, err
	}
	if r.wiped(b, status) {
		if _, err := r.set(ctx, setting{On: true, ToggleAfter: time.Until(b.ends).Round(time.Second).Seconds()}); err != nil {
			return status, err
		}
		r.blind = blindSpot{} // that command is announced as a boost too
		if status, err = r.status(ctx); err != nil {
			return status, err
		}
	}
	r.boost.CompareAndSwap(b, nil)
	return status, nil
}
