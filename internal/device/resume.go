package device

import (
	"slices"

	"prearm/internal/unit"
)

// A resumption tells when equipment that was handed back draws what the home
// wants again. Whatever it then lacks of the baseline is the home's own doing.
//
// A change in the draw does not show that by itself. On the droop line several
// commands may still be on their way, and the equipment obeys them first.
type resumption struct {
	commands [8]int32 // the last setpoints in watts, newest first
	done     bool
}

func (r *resumption) command(w unit.Watts) {
	copy(r.commands[1:], r.commands[:])
	r.commands[0] = int32(w)
	r.done = false
}

// drawChanged takes by how much the new draw is under the baseline.
func (r *resumption) drawChanged(under unit.Watts) {
	obeyed := slices.IndexFunc(r.commands[:], func(command int32) bool {
		w := unit.Watts(command)
		return w > 0 && max(under-w, w-under) <= w.Percent(1)
	})
	switch handedBack := r.commands[0] == 0; {
	case obeyed >= 0:
		clear(r.commands[obeyed+1:]) // equipment never goes back to an older command
	case handedBack:
		r.done = true
	}
}
