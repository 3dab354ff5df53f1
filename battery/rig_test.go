package battery_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"prearm/battery"
	"prearm/device"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

const (
	rating   unit.Watts = 5000
	wattHour            = 3600.0
	capacity            = 10_000 * wattHour
	reserve             = 2000 * wattHour
	tick                = 100 * time.Millisecond
)

var authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// A home is a lossless battery that obeys after one tick, with a device of each side, and a cluster for each.
type home struct {
	t      *testing.T
	now    unit.Instant
	hz     unit.Millihertz
	stored float64
	// full is what it holds at most.
	full  float64
	draw  unit.Watts
	takes unit.Watts // the most that it will charge by
	gain  int        // the percentage of its command that it draws
	// onTheirWay are the commands that it has yet to obey, if it takes more than a tick.
	onTheirWay []unit.Watts
	// obeys, unless nil, takes each tick's command in the place of all that, and returns what is measured.
	obeys   func(unit.Watts) unit.Watts
	in      battery.Input
	manager battery.Manager
	order   battery.Order
	sides   [2]fleet
}

// A fleet grants the lesser of what is offered and what it wants.
type fleet struct {
	*device.Device
	lent, wants unit.Watts
	coming      battery.Sale
	test        warrant.Signed
	reports     []checkin.Report
	// line is the share of FCR-N that it wants, and stated what the device last said of that.
	line   unit.Watts
	stated checkin.ContinuousState
	cut    bool
	// delay is how long its replies take.
	delay time.Duration
	// confirms says that it has each change acknowledged at once.
	confirms bool
	replies  []delayedReply
	// counts and countsLine are the shares that it counts on: what the device last said that it holds, as far as it offered that.
	counts, countsLine unit.Watts
}

type delayedReply struct {
	*checkin.Reply
	gateway int
	arrives unit.Instant
}

func newHome(t *testing.T, storedWh float64, lentUp, lentDown unit.Watts) *home {
	h := &home{t: t, hz: plan.Nominal, stored: storedWh * wattHour, full: capacity, takes: rating, gain: 100}
	h.in = battery.Input{Wishes: true, Rating: rating, Cushion: capacity / 100}
	for side, lent := range []unit.Watts{lentUp, lentDown} {
		envelope := plan.Envelope{Side: plan.Side(side), Trigger: contract.FCRDUp.Rules.Reach(), Lease: time.Hour, Hold: time.Hour, Jump: plan.UsualJump}
		envelope.Continuous = plan.FCRN
		config := device.Config{ID: 1, Rating: rating, Gateways: 1, Seed: 7, Sustain: 20 * time.Minute, Envelope: envelope, Mirrored: plan.Side(side), Actuation: 3 * tick}
		config.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
		h.sides[side] = fleet{Device: device.Boot(config, device.State{}, 0), lent: lent}
	}
	return h
}

func (h *home) run(d time.Duration, hz unit.Millihertz) {
	h.hz = hz
	for end := h.now.Add(d); h.now < end; {
		h.stored += float64(h.draw) * tick.Seconds()
		commands := slices.Concat(h.onTheirWay, []unit.Watts{h.order.Draw})
		h.now, h.draw, h.onTheirWay = h.now.Add(tick), min(commands[0].Percent(h.gain), h.takes), commands[1:]
		if h.obeys != nil {
			h.draw = h.obeys(h.order.Draw)
		}
		h.in.Draw, h.in.Read, h.in.Frequency = h.draw, h.now, hz
		h.in.Room[plan.Low] = battery.Way{Watts: rating, Energy: unit.Joules(h.stored - reserve)}
		h.in.Room[plan.High] = battery.Way{Watts: rating, Energy: unit.Joules(h.full - h.stored)}
		h.step()
		for i := range h.sides {
			f, side := &h.sides[i], plan.Side(i)
			if h.order.Commanded {
				f.Observe(h.now, h.manager.Equipment(side, rating, &h.in))
			}
			if f.line > 0 {
				f.ObserveContinuous(h.now, h.manager.Continuous(&h.in))
			}
			f.Sample(h.now, side.Frequency(hz))
			f.checkIn(h.now)
		}
		h.step()
	}
}

func (h *home) step() {
	for side, f := range h.sides {
		h.in.Holdings[side] = battery.HoldingOf(f.Device, f.lent, h.now)
		h.in.Holdings[side].Coming = f.coming
	}
	h.order = h.manager.Step(h.now, &h.in)
}

func (f *fleet) checkIn(now unit.Instant) {
	if _, mark, changed := f.Unsynced(); changed {
		f.Synced(now, mark)
	}
	f.deliver(now)
	var q checkin.Request
	send, gateway := f.Tick(now, &q)
	if send != device.SendNew || f.cut {
		return
	}
	reply := &checkin.Reply{Number: q.Number, Recorded: q.Version, Next: 5 * time.Second, Time: unit.UTC(1e12).Add(now.Sub(0))}
	reply.Test, reply.PartSaved = string(f.test), q.Part != nil
	for _, r := range q.Reports {
		f.reports, reply.Saved = append(f.reports, r), r.Number
	}
	if !q.AckOnly {
		reply.Plan = plan.Plan{Version: q.Version + 1, Curve: q.Curve, Lease: 2 * time.Minute, Sustain: 20 * time.Minute}
		if !q.Frozen {
			reply.Plan.Curve = plan.Curve{Shape: plan.Line, Rules: contract.FCRDUp.Rules}.WithWatts(min(q.Offer, f.wants))
		}
	}
	if f.counts = min(q.Curve.Watts, q.Offer); q.Continuous.Product != 0 {
		f.stated, f.countsLine = q.Continuous, min(q.Continuous.Watts, q.Continuous.Offer)
	}
	if q.Continuous.Product != 0 && !q.AckOnly {
		room := min(f.line, q.Continuous.Reach)
		reply.Continuous.Continuous = plan.Continuous{Product: plan.FCRN, Watts: min(room, q.Continuous.Offer), Room: room, Coming: room, Lease: 2 * time.Minute}
	}
	if f.confirms && !q.AckOnly {
		reply.Confirm, reply.Continuous.Confirm = reply.Plan.Curve != q.Curve, reply.Continuous.Watts != q.Continuous.Watts
	}
	f.replies = append(f.replies, delayedReply{reply, gateway, now.Add(f.delay)})
	f.deliver(now)
}

func (f *fleet) deliver(now unit.Instant) {
	for ; len(f.replies) > 0 && f.replies[0].arrives <= now; f.replies = f.replies[1:] {
		f.Receive(now, f.replies[0].gateway, f.replies[0].Reply)
	}
}

func (h *home) share(side plan.Side) unit.Watts {
	held, _ := h.sides[side].Plan()
	return held.Curve.Watts
}

func (h *home) want(what string, got, least, most unit.Watts) {
	h.t.Helper()
	if got < least || got > most {
		h.t.Errorf("%s is %d W, want %d to %d; order %+v with %.0f Wh", what, got, least, most, h.order, h.stored/wattHour)
	}
}

func (h *home) wantDraw(when string, w unit.Watts) {
	h.t.Helper()
	h.want("the draw "+when, h.draw, w, w)
}

func fcrD(w unit.Watts) battery.Slices {
	return battery.Slices{battery.Event: {Watts: w, Terms: battery.TermsOf(plan.Curve{}, 20*time.Minute)}}
}
