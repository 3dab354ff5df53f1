package device

import (
	"slices"
	"time"

	"prearm/internal/unit"
)

// obeyTimeout is the longest that equipment may take to follow a command to deliver.
const obeyTimeout = time.Second

// A resumption tells when equipment that was handed back draws what the home
// wants again. Whatever it then lacks of the baseline is the home's own doing.
//
// A change in the draw does not show that by itself. On the droop line several
// commands may still be on their way, and the equipment obeys them first.
type resumption struct {
	commands [8]int32 // the last setpoints in watts, newest first
	at       unit.Instant
	moved    bool // the draw has changed since the last command, which was given at at
	done     bool
}

func (r *resumption) command(now unit.Instant, w unit.Watts) {
	copy(r.commands[1:], r.commands[:])
	r.commands[0] = int32(w)
	r.at = now
	r.moved, r.done = false, false
}

// observe takes by how much the draw is under the baseline, and whether it has changed.
func (r *resumption) observe(now unit.Instant, under unit.Watts, moved bool) {
	r.moved = r.moved || moved
	obeyed := slices.IndexFunc(r.commands[:], func(command int32) bool {
		w := unit.Watts(command)
		return w > 0 && max(under-w, w-under) <= w.Percent(1)
	})
	if obeyed >= 0 {
		clear(r.commands[obeyed+1:]) // equipment never goes back to an older command
	}
	obeying := obeyed >= 0 && now.Sub(r.at) < obeyTimeout
	handedBack := r.commands[0] == 0
	r.done = r.done || handedBack && r.moved && !obeying
}
