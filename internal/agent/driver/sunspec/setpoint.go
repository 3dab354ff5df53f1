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

// mayResultFrom reports whether s is what was written, or that clipped, even to nothing.
func (s setpoint) mayResultFrom(w write) bool {
	return s == w.setpoint || s.clips(w.setpoint) || s.value() == 0
}

// A write is a setpoint that we have sent, and when.
type write struct {
	setpoint
	at time.Time
}

// remembered bounds each list of setpoints.
const remembered = 64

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
	// awaited are the writes that the inverter may yet show, oldest first, and landed is the last that it has shown.
	awaited []write
	landed  setpoint
	// last and lastRevertIn are what it showed when it was last read.
	last         setpoint
	lastRevertIn time.Duration
	// late says that it has shown a write, but not in the read that followed.
	late bool
	// timer is the seconds that we gave the last command.
	timer uint32
	// timed says that the inverter has shown that timer, and untimed that it now shows none.
	timed, untimed bool
	// ends is when the revert timer may have run out.
	ends time.Time
}

func (h *hold) add(s setpoint) {
	h.ours = append(h.ours[max(len(h.ours)-remembered+1, 0):], s)
}

// noteWrite is for each try, since one whose answer is lost may have been obeyed.
func (h *hold) noteWrite(s setpoint) {
	h.add(s)
	h.unseen, h.wanted = true, true
	if n := len(h.awaited); n > 0 && h.awaited[n-1].setpoint == s {
		h.awaited = h.awaited[:n-1] // the two could not be told apart
	}
	h.awaited = append(h.awaited[max(len(h.awaited)-remembered+1, 0):], write{s, time.Now()})
}

// see takes the first setpoint that is read after a command to be the result of that, unless it has another timer,
// or one that began later. So it takes any that could be the result of a write that has not been shown yet, and if the
// inverter is late, any that could be ours, clipped.
func (h *hold) see(control []uint16) {
	ourTimer := timerSetting(control) == h.timer && revertIn(control) <= time.Until(h.ends)+timerSlack
	s := setpoint(control)
	clip := slices.ContainsFunc(h.awaited, s.mayResultFrom) || h.late && slices.ContainsFunc(h.ours, s.clips)
	if clip && ourTimer && revertIn(control) > 0 && !h.mayBe(s) || h.unseen && (revertIn(control) == 0 || ourTimer) {
		h.add(s)
	}
	h.strikeOff(s, revertIn(control))
	stale := time.Now().Before(h.staleUntil) && slices.Contains(h.stale, s)
	h.shown = h.shown || h.wanted && s.enabled() && h.mayBe(s) && !stale
	h.unseen = false
	h.untimed = h.timed && timerSetting(control) == 0
	h.timed = h.timed || h.shown && timerSetting(control) == h.timer
}

// strikeOff stops awaiting the writes that a read has shown. They land in order, and a renewal shows only by its timer.
func (h *hold) strikeOff(s setpoint, revertIn time.Duration) {
	shown := -1
	switch {
	case len(h.awaited) == 0 || !s.enabled() || !h.mayBe(s):
	case s != h.last:
		if shown = slices.IndexFunc(h.awaited, func(w write) bool { return w.setpoint == s }); shown < 0 {
			shown = slices.IndexFunc(h.awaited, s.mayResultFrom)
		}
		h.late = h.late || shown >= 0 && (!h.unseen || shown < len(h.awaited)-1)
	case revertIn > h.lastRevertIn && h.awaited[0].setpoint == h.landed:
		shown = 0
	}
	if shown >= 0 {
		h.landed, h.awaited = h.awaited[shown].setpoint, h.awaited[shown+1:]
	}
	h.awaited = slices.DeleteFunc(h.awaited, func(w write) bool { return time.Since(w.at) > timerSlack })
	h.last, h.lastRevertIn = s, revertIn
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
		h.awaited, h.late = slices.Clone(released.awaited), released.late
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
