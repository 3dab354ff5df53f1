package agent

import (
	"context"
	"fmt"
	"time"

	"prearm/api"
	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/regmap"
	"prearm/protocol/admission"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A response from rest proves only itself. A battery may take little charge from the grid, or rest for seconds at zero on its way
// through. So the probe tries those movements too, and the agent offers only what was proved (promises 1 and 2).
// This file speaks as the low side sees a battery: for the high side, charging is discharging.

const (
	// A battery that draws over chargingPercent of its rating is charging, and not at rest.
	chargingPercent = 5
	// longestRest is how long the probe waits for a battery to pass through zero.
	longestRest = 10 * time.Second
)

// BackFindings are what a battery did when it was told to charge.
type BackFindings struct {
	// Asked is the most that was tried, and Took what it then drew.
	Asked unit.Watts `json:"asked_w"`
	Took  unit.Watts `json:"took_w"`
	// ToFull runs from a command in mid-discharge until it had gone nine tenths of its way.
	ToFull api.Seconds `json:"to_full_s"`
}

// roomBack returns the most that the owner's limits and the inverter's let a battery charge.
func (l Limits) roomBack(s driver.State, enrolled api.Applicant) unit.Watts {
	s.Side, s.Draw, s.MaxExport, s.MaxImport = plan.High-s.Side, -s.Draw, s.MaxImport, s.MaxExport
	room, _ := l.apply(s, limitInputs{kind: enrolled.Kind, rating: enrolled.Rating, baseline: s.Draw, wall: time.Now()})
	return max(-room.Least, 0)
}

// goBack follows the response. It takes a battery through zero each way, by no more than a response's size, and in between
// has it charge at most. It ends discharging, so that a battery which rests is ready for the next response.
func (t *trial) goBack(ctx context.Context, rating, most unit.Watts) error {
	least, gives := rating.Percent(chargingPercent), t.Asked-t.baseline
	if t.baseline > least && gives > least {
		t.ToReverse = t.ToFull // the response itself went through zero
	}
	if most <= 2*least {
		return nil
	}
	half := t.Asked / 2 // so that a battery which ramps has no further to go than in the response that it is held to
	gives = min(gives, half)
	if gives <= least { // the response only cut its charging
		gives = min(t.mayGive, half)
	}
	if _, _, err := t.move(ctx, -gives, least); err != nil {
		return err
	}
	took, toFull, err := t.move(ctx, min(most, half), least)
	t.Back = &BackFindings{Asked: most, Took: max(took, 0), ToFull: toFull}
	if err != nil || took <= least {
		return err
	}
	if t.Back.Took, _, err = t.move(ctx, most, least); err != nil || gives <= least {
		return err
	}
	if _, _, err := t.move(ctx, min(took, half), least); err != nil {
		return err
	}
	reached, toReverse, err := t.move(ctx, -gives, least)
	if t.ToReverse = max(t.ToReverse, toReverse); reached > -gives.Percent(fullPercent)+least {
		t.ToReverse = api.InSeconds(longestRest)
	}
	return err
}

// move commands a draw, and returns the one that was reached, and the time to nine tenths of the way there.
// A battery has trialRenewDelay from when it is beyond least on that side of zero.
func (t *trial) move(ctx context.Context, to, least unit.Watts) (reached unit.Watts, toFull api.Seconds, err error) {
	type reading struct {
		after api.Seconds
		gone  unit.Watts
	}
	from, way := t.baseline-t.gave, unit.Watts(1)
	if to < from {
		way = -1
	}
	var readings []reading
	var sent time.Time
	start := time.Now()
	for end := start.Add(longestRest); time.Now().Before(end); {
		if time.Since(sent) >= trialRenewDelay/2 {
			if sent, err = time.Now(), t.ask(ctx, t.baseline-to); err != nil {
				return 0, 0, err
			}
		}
		if _, err := t.read(ctx); err != nil {
			return 0, 0, err
		}
		reached = t.baseline - t.gave
		readings = append(readings, reading{since(start), way * (reached - from)})
		if way*(to-reached) <= max(to, -to).Percent(100-fullPercent) {
			break
		}
		if soon := time.Now().Add(trialRenewDelay); way*reached > least && soon.Before(end) {
			end = soon
		}
	}
	for _, r := range readings {
		if r.gone >= (way * (reached - from)).Percent(fullPercent) {
			return reached, r.after, nil
		}
	}
	return reached, since(start), nil
}

// withinBack keeps a probe within the site's limit against its response. back is the same battery in the other side's mirror.
type withinBack struct {
	Equipment
	back func(context.Context) (driver.State, error)
	held bool
}

// withinOtherLimit adds that limit to what a probe tries, if the site has one.
func (c Config) withinOtherLimit(ctx context.Context, tried, battery Equipment, side plan.Side, meter *regmap.Meter) Equipment {
	switch limit, err := c.probeLimit(ctx, plan.High-side); {
	case err != nil:
		return &withinBack{Equipment: tried, back: func(context.Context) (driver.State, error) { return driver.State{}, err }}
	case limit != nil:
		back := &withinExport{Equipment: newSharedBattery(battery, &steward{}).seenBy(plan.High - side), ExportConfig: limit, meter: meter}
		return &withinBack{Equipment: tried, back: back.Read}
	}
	return tried
}

func (w *withinBack) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	w.held = true
	return w.Equipment.Hold(ctx, draw, revert)
}

// Read leaves no room that it is not sure of. The response can be tried all the same.
func (w *withinBack) Read(ctx context.Context) (driver.State, error) {
	s, err := w.Equipment.Read(ctx)
	if err == nil && !w.held {
		s.MaxImport = new(unit.Watts)
		if back, err := w.back(ctx); err == nil {
			s.MaxImport = back.MaxExport
		}
	}
	return s, err
}

// unproved is what a battery's probe has not shown it to do. The zero value is nothing.
type unproved struct {
	// reversal, unless empty, says why a response may not take it through zero, and line why it cannot serve a continuous product.
	reversal, line string
	// rests is for how long it was seen to stay at zero.
	rests time.Duration
	// takes, unless nil, is the most that it was seen to charge, which is less than it was told.
	takes *unit.Watts
}

func (f *Findings) unproved() (u unproved) {
	if f.Switched {
		return u
	}
	const untried = "its probe did not try it both ways: run prearm-agent probe while it is neither nearly full nor nearly empty, and the site's limits leave it room"
	delay, back := f.sensing()+f.overhead(), f.Back
	// A slow battery is held to the time that the cluster is told, give or take the probe's own pace.
	inTime := max(maxResponseDelay-delay, f.ToFull.Duration()+2*fastPollInterval+f.SlowestRead.Duration())
	switch {
	case f.ToReverse == 0 && back != nil && back.Took < back.Asked/4:
		u.reversal = "it would not go the other way in its probe: let it charge from the grid, or probe it while it charges by itself"
	case f.ToReverse == 0:
		u.reversal = untried
	case f.ToReverse.Duration() > inTime:
		u.rests, u.reversal = f.ToReverse.Duration(), fmt.Sprintf("it took %v to go through zero in its probe", f.ToReverse.Duration())
	}
	switch u.line = u.reversal; {
	case u.line != "":
	case back == nil:
		u.line = untried
	case delay+back.ToFull.Duration() > admission.Slowest:
		u.line = fmt.Sprintf("it took %v to go back through zero in its probe", back.ToFull.Duration())
	}
	if back != nil && back.Took < back.Asked.Percent(fullPercent) {
		u.takes = &back.Took
	}
	return u
}

// Limitations says what equipment that has passed will not be offered for, and why.
func (f *Findings) Limitations() (all []string) {
	switch u := f.unproved(); {
	case u.reversal != "":
		all = append(all, "no response through zero, and no FCR-N, since "+u.reversal)
	case u.line != "":
		all = append(all, "no FCR-N, since "+u.line)
	case u.takes != nil:
		all = append(all, fmt.Sprintf("at most %d W of FCR-N, since it went no further the other way", *u.takes))
	}
	return all
}

// boundReversal lets a battery that is charging offer only to stop, unless it has been proved to go through zero in time.
func (a *agent) boundReversal(now unit.Instant, e *device.Equipment, baseline unit.Watts) {
	if e.Commanded {
		baseline = e.Baseline
	}
	if baseline > a.credential.Rating.Percent(chargingPercent) {
		a.restsUntil = now.Add(a.unproved.rests)
	}
	if a.unproved.reversal == "" || now > a.restsUntil || e.Lasting >= 0 {
		return
	}
	e.Lasting = 0
	for i := range e.Longer {
		e.Longer[i], e.Reach[i] = max(e.Longer[i], 0), min(e.Reach[i], max(baseline, 0))
	}
	a.limited = fmt.Sprintf("the battery offers only to stop %s, since %s", [...]string{plan.Low: "charging", plan.High: "discharging"}[a.side()], a.unproved.reversal)
}
