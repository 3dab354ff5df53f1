package agent

import (
	"context"
	"sync"
	"time"

	"prearm/battery"
	"prearm/internal/agent/belief"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// This file has what the site's meter is believed to show, and what the devices tell the site of themselves.

const (
	// siteLeap is the change of the site's power that is read twice, since one wild reading would end a response.
	siteLeap unit.Watts = 200
	// A step of leastStep is waited for. One over coarsestMeter must show, even on a meter that counts in tenths of a kilowatt.
	leastStep, coarsestMeter unit.Watts = 40, 100
)

// A meterReader follows the site's meter.
type meterReader interface {
	// readMeter takes each reading, or nil if it failed or is not believed.
	readMeter(site *unit.Watts)
	// awaitMeter comes in its place while the meter has yet to show a step. What it showed before that still stands.
	awaitMeter()
}

// watchMeter reads the site's meter until ctx ends.
func watchMeter(ctx context.Context, read func() (unit.Watts, error), check *meterCheck, readers ...meterReader) {
	var last unit.Watts
	startles := func(site unit.Watts) bool { return abs(site-last) > siteLeap }
	for clock.Sleep(ctx, idlePollInterval) {
		verdict := meterSilent
		if site, err := read(); err == nil {
			last = belief.Confirm(site, startles, read)
			verdict = check.judge(time.Now(), last)
		}
		for _, r := range readers {
			switch verdict {
			case meterBelieved:
				r.readMeter(new(last))
			case meterAwaited:
				r.awaitMeter()
			case meterSilent:
				r.readMeter(nil)
			}
		}
	}
}

type meterVerdict int

const (
	meterBelieved meterVerdict = iota
	meterAwaited
	meterSilent
)

// A meterCheck believes the site's meter only once it shows the agent's own steps. A figure from before a step, less what the
// devices draw after it, would put the step down to the house, and call for another (promise 7). See journal/site-meter.md.
type meterCheck struct {
	mu sync.Mutex
	// The devices have been asked for so much more since the meter showed site, and draw so much more.
	site, asked, drawn unit.Watts
	read               bool
	// askedAt is when they last were, and awaited is since when the meter has owed a step.
	askedAt, awaited time.Time
	// stuck says that it never showed one, and has not moved since.
	stuck bool
}

// judge takes each good reading. The house may step too, either way, so any move of half a step will do.
func (c *meterCheck) judge(now time.Time, site unit.Watts) meterVerdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Only what was both asked for and drawn need show. An inverter that is left alone moves so as to keep the meter still.
	step := min(max(c.drawn, min(c.asked, 0)), max(c.asked, 0))
	moved, settled := abs(site-c.site), now.Sub(c.askedAt) > (meterLag+1)*idlePollInterval
	switch shown := 2*moved >= abs(step); {
	case c.stuck && moved < coarsestMeter:
		return meterSilent
	case c.stuck, !c.read, 2*moved >= abs(c.asked), shown && settled:
		c.site, c.asked, c.drawn, c.read, c.stuck = site, 0, 0, true, false
	case shown:
	case abs(step) < leastStep:
		if settled || abs(c.asked) < leastStep { // small steps add up
			c.site, c.asked = site, step
		}
	default:
		return c.await(now, site, step)
	}
	c.awaited = time.Time{}
	return meterBelieved
}

func (c *meterCheck) await(now time.Time, site, step unit.Watts) meterVerdict {
	if c.awaited.IsZero() {
		c.awaited = now
	}
	switch {
	case now.Sub(c.awaited) < slowestMeter:
		return meterAwaited
	case abs(step) <= coarsestMeter:
		return meterBelieved
	}
	c.site, c.stuck = site, true
	return meterSilent
}

// A stepper is one device, as it last told a meterCheck of itself. Its watts have no mirror.
type stepper struct {
	// asked is a commanded battery's whole draw, or else only the response.
	commanded   bool
	asked, draw unit.Watts
}

// note takes what a device was, and what it is.
func (c *meterCheck) note(was, is stepper) {
	switch {
	case is.commanded && !was.commanded:
		was.asked = was.draw
	case was.commanded && !is.commanded:
		was.asked = is.asked
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked, c.drawn = c.asked+is.asked-was.asked, c.drawn+is.draw-was.draw; is.asked != was.asked {
		c.askedAt = time.Now()
	}
}

// noteSteps tells the site's meterCheck of this device. A battery in two fleets draws only once.
func (a *agent) noteSteps() {
	is := stepper{commanded: a.order.Commanded && !a.second, draw: a.stepper.draw}
	if is.commanded {
		is.asked = a.order.Draw
	} else if !a.order.Commanded {
		is.asked = a.side().Draw(-a.device.Setpoint())
	}
	if a.seen.failure == nil && !a.second {
		is.draw = a.trueDraw()
	}
	if a.meterCheck != nil && is != a.stepper {
		a.meterCheck.note(a.stepper, is)
	}
	a.stepper = is
}

// noteShed has the site count a load as though it were not responding. Otherwise a battery would take up what it sheds, by
// discharging less or by charging up to the site's limit, and the grid would get none of what is reported (promise 10).
func (a *agent) noteShed() {
	if a.steward != nil {
		return
	}
	gives, asked := a.delivering(), a.device.Setpoint()
	if a.member != nil {
		a.member.note(a.side().Draw(-gives), a.side().Draw(-asked), battery.Bounds{})
	}
	if a.back != nil {
		a.back.note(gives, asked, 0)
	}
}

func abs(w unit.Watts) unit.Watts { return max(w, -w) }
