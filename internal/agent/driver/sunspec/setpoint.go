package sunspec

import (
	"slices"
	"time"

	"prearm/internal/agent/driver/modbus"
)

// timerSlack allows a second for a command to arrive, and one for a timer that counts whole seconds.
const timerSlack = 2 * time.Second

// maxShowDelay is how long after a write the inverter's registers may still show what came before it.
const maxShowDelay = 1500 * time.Millisecond

// A setpoint is the registers from WSetEna to WSet.
type setpoint [ctlWSet + 2 - ctlWSetEna]uint16

func (s setpoint) enabled() bool { return s[0] == enabled }

func (s setpoint) value() int32 { return int32(modbus.Uint32(s[ctlWSet-ctlWSetEna:])) }

// clips reports whether s asks for a part of what another does.
func (s setpoint) clips(whole setpoint) bool {
	part, all := s.value(), whole.value()
	return whole.enabled() && (0 < part && part < all || all < part && part < 0)
}

// A hold remembers our setpoints, so that another controller's is known by its value, whatever its timer.
type hold struct {
	// ours are the last that were written, and what the inverter showed just after: it may clip a
	// setpoint, or be a few behind.
	ours []setpoint
	// shown says that the inverter has shown one of them enabled, with no release of ours still to come.
	shown bool
	// Until staleUntil it may show the stale ones, which are from before our last release, and then that release.
	stale      []setpoint
	staleUntil time.Time
	// wanted says that a command has followed that release.
	wanted bool
	// unseen says that the inverter has not been read since the last command.
	unseen bool
	// late says that such a read has not shown the command, so the inverter may show it in a later one.
	late bool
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
// or one that began later. If the inverter is late, so it takes any that could be ours, clipped.
func (h *hold) see(control []uint16) {
	ourTimer := timerSetting(control) == h.timer && revertIn(control) <= time.Until(h.ends)+timerSlack
	s := setpoint(control)
	h.late = h.late || h.unseen && !s.enabled()
	lateClip := h.late && ourTimer && revertIn(control) > 0 && !h.mayBe(s) && slices.ContainsFunc(h.ours, s.clips)
	if lateClip || h.unseen && (revertIn(control) == 0 || ourTimer) {
		h.add(s)
	}
	stale := time.Now().Before(h.staleUntil) && slices.Contains(h.stale, s)
	h.shown = h.shown || h.wanted && s.enabled() && h.mayBe(s) && !stale
	h.unseen = false
	h.untimed = h.timed && timerSetting(control) == 0
	h.timed = h.timed || h.shown && timerSetting(control) == h.timer
}

// noteRelease is for each try, since one whose answer is lost may have been obeyed. That is not the owner's cancel.
func (h *hold) noteRelease() {
	h.shown, h.wanted = false, false
	h.stale, h.staleUntil = slices.Clone(h.ours), time.Now().Add(maxShowDelay)
}

// follow takes over the setpoints of a hold that has only just been released.
func (h *hold) follow(released hold) {
	if time.Now().Before(released.staleUntil) {
		h.ours, h.stale, h.staleUntil = slices.Clone(released.stale), released.stale, released.staleUntil
		h.late = released.late
	}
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
