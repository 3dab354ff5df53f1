package sunspec

import (
	"slices"
	"time"
)

// timerSlack allows a second for a command to arrive, and one for a timer that counts whole seconds.
const timerSlack = 2 * time.Second

// A setpoint is the registers from WSetEna to WSet.
type setpoint [ctlWSet + 2 - ctlWSetEna]uint16

func (s setpoint) enabled() bool { return s[0] == enabled }

// A hold remembers our setpoints, so that another controller's is known by its value, whatever its timer.
type hold struct {
	// ours are the last that were written, and what the inverter showed just after: it may clip a
	// setpoint, or be a few behind.
	ours []setpoint
	// shown says that the inverter has shown one of them enabled.
	shown bool
	// unseen says that the inverter has not been read since the last command.
	unseen bool
	// timer is the seconds that we gave the last command.
	timer uint32
	// timed says that the inverter has shown that timer, and untimed that it now shows none.
	timed, untimed bool
	// ends is when the revert timer may have run out.
	ends time.Time
}

func (h *hold) add(s setpoint) {
	const remembered = 64
	h.ours = append(h.ours[max(len(h.ours)-remembered+1, 0):], s)
}

// see takes the first setpoint that is read after a command to be the result of that, unless it has another timer,
// or one that began later.
func (h *hold) see(control []uint16) {
	ourTimer := timerSetting(control) == h.timer && revertIn(control) <= time.Until(h.ends)+timerSlack
	if s := setpoint(control); h.unseen && (revertIn(control) == 0 || ourTimer) {
		h.add(s)
		h.shown = h.shown || s.enabled()
	}
	h.unseen = false
	h.untimed = h.timed && timerSetting(control) == 0
	h.timed = h.timed || h.shown && timerSetting(control) == h.timer
}

func (h *hold) running() bool { return time.Now().Before(h.ends) }

// mayBe reports whether a setpoint that the inverter shows could be ours.
func (h *hold) mayBe(s setpoint) bool { return slices.Contains(h.ours, s) }

// replacedBy reports whether the inverter shows another controller's setpoint in place of ours.
func (h *hold) replacedBy(s setpoint) bool {
	return h.running() && s.enabled() && !h.mayBe(s)
}

// lostTo reports whether our setpoint has been replaced, or cancelled at the inverter.
func (h *hold) lostTo(s setpoint) bool { return h.replacedBy(s) || h.shown && !s.enabled() }

// left reports whether the inverter still shows a command of a hold that is over, as it may for a moment.
func (h *hold) left(control []uint16) bool {
	return h.mayBe(setpoint(control)) && timerSetting(control) == h.timer
}
