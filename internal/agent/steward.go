package agent

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"prearm/battery"
	"prearm/device"
	"prearm/internal/agent/optimiser"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// These are the reasons not to follow an owner's wish.
var (
	errSolarInverter = errors.New("solar panels share this inverter's meter, so a setpoint would hold them back too, and the battery is left to the inverter")
	errTakenBack     = errors.New("the battery was taken back at the inverter, or by another controller, so it is left alone for 10 minutes")
	errLeftFleet     = errors.New("the battery is no longer in the fleet, so the agent never commands it")
)

// A Source is who chooses what a battery draws between responses.
type Source string

// The sources.
const (
	FromSchedule        Source = "schedule"
	FromSelfConsumption Source = "self_consumption"
	FromInverter        Source = "inverter"
)

// A steward shares one battery between its owner and its one or two devices, by package battery's sum. The first device's
// agent tells it of the equipment and the owner's wish, and holds the baseline. See journal/shared-battery.md.
type steward struct {
	desk *optimiser.Desk
	// link is nil unless the site has a broker.
	link *optimiser.Link
	// ratings are by side. One that no fleet has is zero.
	ratings [plan.High + 1]unit.Watts

	// mu is never held across a wait, so that a device never waits.
	mu      sync.Mutex
	manager battery.Manager
	in      battery.Input
	order   battery.Order
	source  Source
	// hindrance, unless nil, is why the wish cannot be followed for now.
	hindrance error
	// leftUntil is when it may be commanded again, after it was taken back.
	leftUntil unit.Instant
}

// latest returns the last order.
func (s *steward) latest() battery.Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.order
}

// share works out the sum anew. If the battery is commanded, it also returns the equipment as this agent's device is to see it.
func (a *agent) share(now unit.Instant) (e device.Equipment) {
	s := a.steward
	if s == nil {
		return e
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.in.Holdings[a.side()], s.in.Rests[a.side()] = a.holding(now), a.unproved.rests
	if !a.second {
		a.brief(now, s)
	}
	s.order = s.manager.Step(now, &s.in)
	if a.order = s.order; !a.second {
		a.tellSite(now, s)
	}
	a.continuous, a.reserved = s.manager.Continuous(&s.in), s.in.Holdings[plan.Low].Continuous.Reserved
	if a.order.Commanded {
		in := s.in
		in.Draw, in.Read = a.trueDraw(), a.answered
		e = s.manager.Equipment(a.side(), a.credential.Rating, &in)
	}
	return e
}

// keepSharing comes after every event. It tells the device of a new order, if that changes its baseline or its offer.
func (a *agent) keepSharing(now unit.Instant) {
	was, reserved := a.order, a.reserved
	if a.share(now); a.order.Commanded != was.Commanded || a.order.Baseline != was.Baseline || a.order.Still != was.Still || a.reserved != reserved {
		a.updateEquipment(now)
	}
}

// brief fills in all of the sum's input but the holdings.
func (a *agent) brief(now unit.Instant, s *steward) {
	in := &s.in
	in.Rating, in.Draw, in.Read = a.credential.Rating, a.trueDraw(), a.answered
	in.Room, in.Cushion = a.room(s.ratings), a.seen.Capacity*cushionPercent/100
	if in.Frequency = 0; !a.sensorLate {
		in.Frequency = a.side().Frequency(a.device.Frequency())
	}
	s.source = FromSchedule
	wall := unit.FromTime(a.clock.Wall())
	if in.Wish, in.Wishes = s.desk.Schedule(wall).At(wall); !in.Wishes && a.member != nil {
		s.source = FromSelfConsumption
		in.Wish, in.Wishes = a.member.share()
	}
	if s.order.Commanded && (errors.Is(a.seen.refusal, errOverridden) || errors.Is(a.seen.refusal, errForeign)) {
		s.leftUntil = now.Add(takenBackPause)
	}
	switch s.hindrance = nil; {
	case a.revoked || a.revokedBeside:
		s.hindrance = errLeftFleet
	case a.seen.Solar:
		s.hindrance = errSolarInverter
	case now < s.leftUntil:
		s.hindrance = errTakenBack
	}
	in.OffLimits = s.hindrance != nil || a.mustHandBack(now)
}

// tellSite tells the site's limits and its other batteries what this one has been ordered to do.
func (a *agent) tellSite(now unit.Instant, s *steward) {
	draw := s.in.Draw - s.order.Offset // so the offset is taken for part of the house, and the next command allows for it
	if s.order.Commanded {
		for _, t := range []*tap{a.tap, a.back} {
			if t != nil {
				t.noteCommanded(draw, s.order.Draw, s.order.Baseline)
			}
		}
	}
	if a.member != nil {
		var helps battery.Bounds
		if s.source == FromSelfConsumption && !s.in.OffLimits {
			helps = s.order.Bounds
		}
		a.member.note(draw, s.order.Draw, helps)
	}
}

// lent returns the most that the owner lends to this device's fleet.
func (a *agent) lent() unit.Watts {
	if a.optedOut {
		return 0
	}
	return a.credential.Rating.Percent(a.limits.lendPercent())
}

// trueDraw returns the last reading, with no mirror and with both sides' responses.
func (a *agent) trueDraw() unit.Watts { return a.side().Draw(a.seen.Draw + a.seen.Beside) }

// commandedEquipment completes what share returned.
func (a *agent) commandedEquipment(e device.Equipment) device.Equipment {
	if a.seen.failure != nil {
		e.Draw = e.Baseline
	}
	a.limited = ""
	switch short := e.Baseline+e.Yields-max(e.Least, e.Lasting) <= 0; {
	case e.Reason == checkin.Empty:
		a.limited = [...]string{plan.Low: "the battery is at its reserve", plan.High: "the battery is nearly full"}[a.side()]
	case short && !a.order.Still:
		e.Reason, a.limited = checkin.ExportLimit, fmt.Sprintf("the inverter or the site's limit leaves the battery nothing more to %s", way(a.side()))
	}
	return e
}

// command returns what the actuator is to do. A commanded battery's first agent holds it all the time. Each agent's
// command leaves out the other side's response, which [sharedBattery] puts in.
func (a *agent) command() command {
	w := a.device.Setpoint()
	switch {
	case a.order.Commanded && (w > 0 || !a.second):
		return command{hold: true, rests: w == 0, draw: a.side().Draw(a.order.Draw) - a.order.Gives[plan.High-a.side()]}
	case w > 0:
		return command{hold: true, draw: min(a.device.Baseline()-w, a.mostHeld)}
	}
	return command{}
}

// Sharing is what the owner and the optimiser are told of a battery. Charging is positive.
type Sharing struct {
	// Source is who chose Wish. Baseline is that as it was cut, with any Restoring of charge. They are left out if the inverter chooses.
	Source    Source      `json:"source"`
	Wish      *unit.Watts `json:"wish_w,omitempty"`
	Baseline  *unit.Watts `json:"baseline_w,omitempty"`
	Restoring unit.Watts  `json:"restoring_w"`
	// Still says that a new wish must wait until frequency is normal and any response is over.
	Still bool `json:"standing_still"`
	// Least and Most are what a wish is cut to.
	Least unit.Watts `json:"least_draw_w"`
	Most  unit.Watts `json:"most_draw_w"`
	// MayGive and MayTake are the watt-hours that the plans leave to the owner.
	MayGive int64 `json:"may_give_wh"`
	MayTake int64 `json:"may_take_wh"`
	// Expires is when the schedule does, if there is one.
	Expires time.Time `json:"schedule_expires,omitzero"`
	// Notes say why a wish is not followed.
	Notes []string `json:"notes"`
}

func (a *agent) sharing(now unit.Instant) *Sharing {
	s, wall := a.steward, a.clock.Wall()
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.order
	out := &Sharing{
		Source: FromInverter, Restoring: o.Restoring, Still: o.Still, Least: o.Bounds.Least, Most: o.Bounds.Most, Notes: []string{},
		MayGive: int64(s.in.Spare(plan.Low) / 3600), MayTake: int64(s.in.Spare(plan.High) / 3600),
	}
	if o.Commanded {
		out.Source, out.Baseline = s.source, new(o.Resting())
	}
	if o.Commanded && s.in.Wishes {
		out.Wish = new(s.in.Wish)
	}
	if expires := s.desk.Schedule(unit.FromTime(wall)).Expires; expires != 0 {
		out.Expires = expires.Time()
	}
	note := func(about string, err error) {
		if err != nil {
			out.Notes = append(out.Notes, about+err.Error())
		}
	}
	switch {
	case !s.in.Wishes && s.source == FromSelfConsumption:
		note("", errSiteUnread)
	case s.in.Wishes && s.hindrance == nil && s.in.OffLimits:
		note("", errors.New("the battery cannot be commanded for now: the agent's page says why"))
	case o.Readying[plan.Low]:
		note("", errors.New("the battery is charging beyond your wish, to have the energy that the aggregator has sold"))
	case o.Readying[plan.High]:
		note("", errors.New("the battery is discharging beyond your wish, to have the room that the aggregator has sold"))
	case s.in.Wishes:
		note("", s.hindrance)
	}
	if _, expires := a.device.Plan(); now < expires && !out.Expires.IsZero() {
		if ahead := wall.Sub(a.device.ClusterTime(now).Time()); ahead.Abs() > clockDoubt {
			note("", fmt.Errorf("this box's clock, by which the schedule is followed, differs from the aggregator's by %v", ahead.Abs().Round(time.Minute)))
		}
	}
	if s.link != nil {
		down, refused := s.link.Faults()
		note("MQTT broker: ", down)
		note("the last message over MQTT: ", refused)
	}
	return out
}

// take gives the steward an optimiser's message, unless it could not be followed.
func (s *steward) take(m optimiser.Message, wall time.Time) error {
	s.mu.Lock()
	hindrance := s.hindrance
	s.mu.Unlock()
	if !m.Cancel && (errors.Is(hindrance, errLeftFleet) || errors.Is(hindrance, errSolarInverter)) {
		return hindrance
	}
	return s.desk.Take(m, unit.FromTime(wall))
}
