package agent

import (
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Mode is what a device is doing, in a word.
type Mode string

// The modes.
const (
	Responding Mode = "responding" // the equipment is being held
	Armed      Mode = "armed"      // it holds a plan with a share
	Standby    Mode = "standby"    // it holds a plan with none
	Fallback   Mode = "fallback"   // it holds no valid plan
	OptedOut   Mode = "opted_out"
	Revoked    Mode = "revoked" // it has left the fleet for good
)

// Status is what the owner is shown.
type Status struct {
	Name string           `json:"name"`
	ID   checkin.DeviceID `json:"id"`
	Kind checkin.Kind     `json:"kind"`
	// Side is High for a device that answers rises in frequency, by drawing more. Second says that its battery is listed before it too.
	Side   plan.Side `json:"side,omitempty"`
	Second bool      `json:"-"`

	Mode Mode `json:"mode"`
	// Share is the most that may be asked for in this mode, and Until the latest
	// that the mode lasts unless it is renewed.
	Share unit.Watts `json:"share_w"`
	Until time.Time  `json:"until,omitzero"`
	// Threshold is where a response would begin.
	Threshold float64      `json:"threshold_hz,omitempty"`
	Version   plan.Version `json:"plan_version"`

	Offer      unit.Watts `json:"offer_w"`
	Draw       unit.Watts `json:"draw_w"`
	Delivering unit.Watts `json:"delivering_w"`
	Hz         float64    `json:"hz,omitempty"`
	Limits     Limits     `json:"limits"`
	// FullWithin is how long a slow battery takes from a crossing to full power.
	FullWithin api.Seconds `json:"full_within_s,omitempty"`
	// ChargePercent is a battery's, and Celsius a water tank's, if they are known.
	ChargePercent *int     `json:"charge_percent,omitempty"`
	Celsius       *float64 `json:"celsius,omitempty"`
	// Sharing is a battery's. One that is listed twice has it the first time.
	Sharing *Sharing `json:"sharing,omitempty"`
	// Continuous is a battery's, if its fleet may sell such a product.
	Continuous *Continuous `json:"continuous,omitempty"`
	// Notes say what is wrong, or why nothing is offered.
	Notes []string `json:"notes"`

	Heard   time.Time `json:"cluster_heard,omitzero"`
	HTTPS   bool      `json:"over_https"`
	Unsaved int       `json:"reports_unsaved"`
	// Responses are the latest, newest first.
	Responses []Response `json:"responses"`
}

func (a *agent) mode(now unit.Instant) (mode Mode, curve plan.Curve, ends unit.Instant) {
	held, expires := a.device.Plan()
	_, followed, _ := a.device.Response()
	switch {
	case a.revoked || a.revokedBeside:
		return Revoked, plan.Curve{}, 0
	case a.optedOut:
		return OptedOut, plan.Curve{}, 0
	case a.device.Setpoint() > 0:
		return Responding, followed, a.device.HandBack()
	case now >= expires:
		return Fallback, a.device.Fallback(), 0
	case held.Curve.Watts == 0:
		return Standby, plan.Curve{}, expires
	default:
		return Armed, held.Curve, expires
	}
}

func (a *agent) status(now unit.Instant) Status {
	mode, curve, ends := a.mode(now)
	held, _ := a.device.Plan()
	s := Status{
		Name: a.credential.Name, ID: a.credential.ID, Kind: a.credential.Kind, Side: a.side(), Second: a.second,
		Mode: mode, Share: curve.Watts, Version: held.Version,
		Offer: a.device.Offer(now), Draw: a.trueDraw(), Limits: a.limits, Notes: a.notes(),
		Heard: a.heard, HTTPS: a.sender.blocked, Responses: append([]Response{}, a.responses.list...),
	}
	s.Unsaved, s.Continuous = a.device.Backlog(), a.continuousStatus(now)
	if s.FullWithin = api.InSeconds(a.slow.full); mode == Standby && a.slow.full != 0 {
		s.Notes = append(s.Notes, a.slow.note())
	}
	if a.steward != nil && !a.second {
		s.Sharing = a.sharing(now)
	}
	if a.seen.Doubt == "" {
		if s.Celsius = a.seen.Celsius; a.seen.Capacity > 0 {
			s.ChargePercent = new(int(100 * a.seen.Stored / a.seen.Capacity))
		}
	}
	if ends != 0 {
		s.Until = a.clock.Wall().Add(ends.Sub(now))
	}
	if curve.Watts > 0 {
		s.Threshold = a.side().Hz(curve.Threshold())
	}
	if mode == Responding {
		s.Delivering = a.delivering()
	}
	if !a.sensorLate {
		s.Hz = a.side().Hz(a.device.Frequency())
	}
	return s
}

func (a *agent) notes() []string {
	notes := []string{}
	note := func(about string, err error) {
		if err != nil {
			notes = append(notes, about+err.Error())
		}
	}
	if a.sensorLate {
		note("", errSlowSensor)
		note("sensor: ", a.sensorFault)
	}
	if a.linkSlow {
		note("", errSlowLink)
	}
	if a.short != nil {
		notes = append(notes, a.short.note(a.slow.full != 0))
	}
	if a.car.due != 0 {
		notes = append(notes, untriedNote)
	}
	note("", a.limitsFault)
	note("equipment: ", a.seen.failure)
	note("", a.seen.refusal)
	note("disk, without which no plan can be taken: ", a.diskFault)
	if a.limited != "" && a.seen.failure == nil {
		notes = append(notes, a.limited)
	}
	if a.seen.Doubt != "" && a.seen.Doubt != a.limited {
		notes = append(notes, a.seen.Doubt)
	}
	if a.seen.Note != "" {
		notes = append(notes, a.seen.Note)
	}
	return notes
}

// A summary is the part of the status that is logged when it changes. Renewals are not logged: a log
// on the same SD card would wear it more than the state does.
type summary struct {
	mode                                      Mode
	late, slow, silent, unsynced, http, doubt bool
	refusal                                   error
}

func (a *agent) logChange(now unit.Instant) {
	mode, curve, _ := a.mode(now)
	s := summary{mode, a.sensorLate, a.linkSlow || a.short != nil, a.seen.failure != nil, a.diskFault != nil, a.sender.blocked, a.seen.Doubt != "", a.seen.refusal}
	if s != a.logged {
		a.logged = s
		facts := []any{"share_w", curve.Watts, "https", s.http, "notes", a.notes()}
		if a.unlogged > 0 {
			facts = append(facts, "lines_lost", a.unlogged)
		}
		select {
		case a.lines <- func() { a.log.Info(string(mode), facts...) }:
			a.unlogged = 0
		default:
			a.unlogged++
		}
	}
}
