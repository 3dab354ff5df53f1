package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"prearm/api"
	"prearm/device"
	"prearm/internal/agent/belief"
	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Power has started, and is full, at these parts of what was asked.
const startedPercent, fullPercent = 10, 90

// A trial is the probe's test response, which measures the equipment and its revert timer.
type trial struct {
	*Findings
	equipment Equipment
	screen    belief.Screen
	baseline  unit.Watts
	start     time.Time
	// mayGive is the most that the limits let it export.
	mayGive unit.Watts
	// gave is how far the last reading was under the baseline.
	gave unit.Watts
}

func (t *trial) run(ctx context.Context, enrolled api.Applicant, limits Limits) (err error) {
	t.screen = belief.Screen{Rating: enrolled.Rating}
	state, err := t.firstState(ctx, enrolled)
	if err != nil {
		return err
	}
	room, why := limits.apply(state, limitInputs{kind: enrolled.Kind, rating: enrolled.Rating, baseline: state.Draw, wall: time.Now()})
	busy := [...]string{plan.Low: "charging", plan.High: "discharging"}[state.Side]
	t.baseline, t.mayGive = state.Draw, -room.Least
	t.Asked = min(state.Draw-room.Least, enrolled.Rating)
	switch {
	case state.Held:
		return fmt.Errorf("%w: stop it, and probe again", errForeign)
	case room.Least == device.OffLimits:
		return fmt.Errorf("%s: probe again later", why)
	case t.Asked < enrolled.Rating/4 && state.Note != "":
		return errors.New(state.Note)
	case t.Asked < enrolled.Rating/4 && !enrolled.Kind.Switched() && state.MaxExport != nil && *state.MaxExport < enrolled.Rating:
		return fmt.Errorf("the inverter's or the site's limit lets it %s only %d W, which leaves too little to measure: probe again while it is %s", way(state.Side), max(*state.MaxExport, 0), busy)
	case t.Asked < enrolled.Rating/4 && state.Side == plan.High:
		return errors.New("the battery is already charging hard, which leaves too little to measure: probe again later")
	case t.Asked < enrolled.Rating/4:
		return fmt.Errorf("the equipment draws %d W, which leaves too little to measure: probe again while it is charging or heating", state.Draw)
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commandTimeout)
		defer cancel()
		err = errors.Join(err, t.equipment.Release(ctx))
	}()
	if err := t.rise(ctx); err != nil || len(t.Refusals) > 0 {
		return err
	}
	if err := t.abandon(ctx); err != nil || len(t.Refusals) > 0 {
		return err
	}
	if err := t.riseAgain(ctx); err != nil || len(t.Refusals) > 0 || t.Switched {
		return err
	}
	if err := t.turn(ctx); err != nil {
		return err
	}
	return t.goBack(ctx, enrolled.Rating, limits.roomBack(state, enrolled))
}

// firstState waits for the equipment to answer, and for a load to draw power:
// a charger may not start a session before it has dialled in.
func (t *trial) firstState(ctx context.Context, enrolled api.Applicant) (driver.State, error) {
	for start := time.Now(); ; {
		state, err := t.read(ctx)
		idle := enrolled.Kind.Switched() && state.Draw < enrolled.Rating/4
		if err == nil && !idle || ctx.Err() != nil || time.Since(start) > trialConnectWait {
			t.SlowestRead = 0 // the first read included connecting, so it does not count
			return state, err
		}
	}
}

// rise measures the times until power starts, and is full.
func (t *trial) rise(ctx context.Context) error {
	t.start = time.Now()
	if err := t.hold(ctx); err != nil {
		return err
	}
	var state driver.State
	for time.Since(t.start) < trialRenewDelay {
		var err error
		if state, err = t.read(ctx); err != nil {
			return err
		}
		t.Delivered = max(t.Delivered, t.baseline-state.Draw)
		if t.ToStart == 0 && t.Delivered >= t.Asked.Percent(startedPercent) {
			t.ToStart = since(t.start)
		}
		if t.ToFull == 0 && t.Delivered >= t.Asked.Percent(fullPercent) {
			t.ToFull = since(t.start)
		}
	}
	switch {
	case t.ToFull == 0:
		t.refuse("too slow or too weak: %v after the command it gave %d W of %d W", trialRenewDelay, t.Delivered, t.Asked)
	case state.RevertIn == 0:
		t.refuse("no revert timer is shown, so a dead agent might never hand the equipment back")
	}
	return nil
}

// abandon renews the command once and then sends nothing, as a dead agent would. It checks that the
// revert timer hands the equipment back on time.
func (t *trial) abandon(ctx context.Context) error {
	renewed := time.Now()
	if err := t.hold(ctx); err != nil {
		return err
	}
	due := time.Now().Add(trialRevertTimeout + timerSlack + fastPollInterval)
	for full := true; time.Since(renewed) < trialRevertTimeout+trialResumeWait; {
		overdue := time.Since(due)
		state, err := t.read(ctx)
		if err != nil {
			return err
		}
		if after := time.Since(renewed); t.baseline-state.Draw < t.Asked/2 {
			t.Reverted = api.InSeconds(after.Round(time.Millisecond))
			t.StepsBack = !t.Switched && full && t.baseline-state.Draw <= t.Asked.Percent(10)
			if after < trialRevertTimeout-trialRenewDelay/2 {
				t.refuse("a new command does not restart the revert timer, so a response would be cut short")
			}
			return nil
		}
		full = t.baseline-state.Draw >= t.Asked.Percent(fullPercent)
		// Only a load may be slow to resume, and only once it has been let go.
		if overdue > 0 && state.Held || overdue > maxResponseDelay && !t.Switched {
			break
		}
	}
	t.refuse("the revert timer of %v had not run out after %v, so a dead agent would not hand the equipment back in time",
		trialRevertTimeout, time.Since(renewed).Round(time.Second))
	return nil
}

// riseAgain follows the reading that showed the draw coming back. The power meter has only just measured, so one that
// measures seldom cannot now seem quick by luck.
func (t *trial) riseAgain(ctx context.Context) error {
	start := time.Now()
	if err := t.hold(ctx); err != nil {
		return err
	}
	least, started := t.gave, false // it may still be on its way back
	for time.Since(start) < trialRenewDelay {
		if _, err := t.read(ctx); err != nil {
			return err
		}
		if least = min(least, t.gave); !started && t.gave-least >= t.Asked.Percent(startedPercent) {
			t.ToStart, started = max(t.ToStart, since(start)), true
		}
		if t.gave >= t.Asked.Percent(fullPercent) {
			t.ToFull = max(t.ToFull, since(start))
			return nil
		}
	}
	t.refuse("too slow: its power meter had not shown a second command after %v", trialRenewDelay)
	return nil
}

// turn ends the response by a command that comes straight after another. A dip may come just as a baseline has moved,
// and a battery that finishes obeying one command before it looks at the next would then start late (promise 1).
func (t *trial) turn(ctx context.Context) error {
	if err := t.ask(ctx, t.Asked.Percent(fullPercent+5)); err != nil {
		return err
	}
	start := time.Now()
	if err := t.ask(ctx, t.Asked/2); err != nil {
		return err
	}
	for time.Since(start) < trialRenewDelay && t.gave > t.Asked.Percent(fullPercent-startedPercent/2) {
		if _, err := t.read(ctx); err != nil {
			return err
		}
	}
	t.ToTurn = since(start)
	return nil
}

func since(start time.Time) api.Seconds {
	return api.InSeconds(time.Since(start).Round(time.Millisecond))
}

func (t *trial) hold(ctx context.Context) error { return t.ask(ctx, t.Asked) }

func (t *trial) ask(ctx context.Context, w unit.Watts) error {
	ctx, cancel := context.WithTimeout(ctx, trialRenewDelay)
	defer cancel()
	return t.equipment.Hold(ctx, t.baseline-w, trialRevertTimeout)
}

func (t *trial) read(ctx context.Context) (driver.State, error) {
	time.Sleep(fastPollInterval)
	if err := ctx.Err(); err != nil {
		return driver.State{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, trialRenewDelay)
	defer cancel()
	start := time.Now()
	state, err := t.equipment.Read(ctx)
	t.SlowestRead = max(t.SlowestRead, api.InSeconds(time.Since(start).Round(time.Millisecond)))
	if err != nil {
		return state, err
	}
	state, err = t.screen.Take(time.Now(), state)
	t.gave = t.baseline - state.Draw
	return state, err
}
