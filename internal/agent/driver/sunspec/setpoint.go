package sunspec

import (
	"slices"
	"time"

	"prearm/internal/agent/driver/modbus"
)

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
	// ends is when the revert timer may have run out.
	ends time.Time
}

func (h *hold) add(s setpoint) {
	const remembered = 64
	h.ours = append(h.ours[max(len(h.ours)-remembered+1, 0):], s)
}

// see takes the first setpoint that is read after a command to be the result of that.
func (h *hold) see(s setpoint) {
	if h.unseen {
		h.add(s)
		h.shown, h.unseen = s.enabled(), false
	}
}

func (h *hold) running() bool { return time.Now().Before(h.ends) }

// mayBe reports whether a setpoint that the inverter shows could be ours.
func (h *hold) mayBe(s setpoint) bool { return h.unseen || slices.Contains(h.ours, s) }

// replacedBy reports whether the inverter shows another controller's setpoint in place of ours.
func (h *hold) replacedBy(s setpoint) bool {
	return h.running() && s.enabled() && !h.mayBe(s)
}

// lostTo reports whether our setpoint has been replaced, or cancelled at the inverter.
func (h *hold) lostTo(s setpoint) bool { return h.replacedBy(s) || h.shown && !s.enabled() }

func (v *Inverter) readSetpoint(l *layout) (s setpoint, err error) {
	r, err := v.link.Read(modbus.Holding, l.control+ctlWSetEna, uint16(len(s)))
	if err == nil {
		s = setpoint(r)
		v.hold.see(s)
	}
	return s, err
}
