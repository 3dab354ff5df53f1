package device

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A lineRig is a battery that follows its line exactly, and a cluster that answers at once unless it is cut off.
type lineRig struct {
	*rig
	reading ContinuousReading
	grant   checkin.ContinuousGrant
	// offset is the cluster's time at the rig's zero.
	offset        unit.UTC
	era           checkin.Era
	mark          uint32
	cut, discards bool

	answered checkin.Number
	requests []checkin.Request
	saved    []checkin.Tally
	traced   map[unit.UTC]checkin.TraceSecond
}

func newLineRig(product plan.ContinuousProduct) *lineRig {
	r := &lineRig{rig: newRig(1), reading: ContinuousReading{Offer: 2000, Reach: 2200, Baseline: 400}, offset: plan.QuarterOf(epoch), traced: map[unit.UTC]checkin.TraceSecond{}}
	r.config.Envelope = contract.WidestEnvelope(2 * time.Minute)
	r.config.Envelope.Continuous, r.config.Envelope.Fallback = product, 300
	r.grant = checkin.ContinuousGrant{Continuous: plan.Continuous{Product: plan.FCRN, Watts: 1000, Room: 1100, Coming: 1100, Lease: 2 * time.Minute}, TallyEvery: time.Hour}
	r.boot()
	return r
}

func (r *lineRig) play(d time.Duration, f unit.Millihertz) {
	for end := r.now.Add(d); r.now < end; {
		r.run(250*time.Millisecond, f)
		r.reading.Draw = r.reading.Baseline - r.ContinuousSetpoint(r.now)
		r.ObserveContinuous(r.now, r.reading)
		for r.serve(); !r.cut && r.exchange.open && r.answered != r.request.Number; {
			r.reply()
		}
	}
}

func (r *lineRig) reply() {
	q := r.request
	r.answered, r.requests = q.Number, append(r.requests, q)
	a := checkin.Reply{Number: q.Number, Recorded: q.Version, Era: r.era, Time: r.offset.Add(time.Duration(r.now)), Next: 20 * time.Second, EpochMark: r.mark}
	if n := len(q.Reports); n > 0 {
		a.Saved = q.Reports[n-1].Number
	}
	if !q.AckOnly {
		a.Plan = plan.Plan{Version: q.Version + 1, Curve: plan.Curve{Watts: 500}, Lease: 2 * time.Minute, Sustain: time.Hour}
	}
	if !q.AckOnly && q.Continuous.Product != 0 {
		a.Continuous = r.grant
		a.Continuous.Confirm = q.Continuous.Watts != r.grant.Watts
	}
	if a.TalliesSaved = len(q.Tallies) > 0 && !r.discards; a.TalliesSaved {
		r.saved = append(r.saved, q.Tallies...)
	}
	for at, s := range q.Trace.Seconds() {
		r.traced[at] = s
	}
	r.Receive(r.now, r.retry.home, &a)
	r.serve()
}

func (r *lineRig) last() checkin.ContinuousState { return r.requests[len(r.requests)-1].Continuous }

func TestAContinuousPlanFollowsTheLineUntilItsLeaseEnds(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(5*time.Second, plan.Nominal)
	if first, ack := r.requests[0], r.requests[1]; first.Continuous.Offer != 0 || !ack.AckOnly || ack.Continuous.Version != first.Number || ack.Continuous.Offer != 1100 {
		t.Fatalf("it stated %+v, and then %+v", first.Continuous, ack.Continuous)
	}
	r.cut = true
	for f, want := range map[unit.Millihertz]unit.Watts{49_950: 500, 50_030: -300, 50_400: -1000, 49_600: 1000} {
		if r.play(time.Second, f); r.ContinuousSetpoint(r.now) != want {
			t.Errorf("at %v it gives %d W", f, r.ContinuousSetpoint(r.now))
		}
	}
	if r.play(2*time.Second, 0); r.ContinuousSetpoint(r.now) != 0 {
		t.Error("it goes on with no readings")
	}
	r.play(time.Minute, 49_600)
	_, expires := r.ContinuousLease()
	if r.play(expires.Sub(r.now)-time.Second, 49_600); r.ContinuousSetpoint(r.now) != 1000 {
		t.Error("it ended early")
	}
	if r.play(time.Second, 49_600); r.ContinuousSetpoint(r.now) != 0 || r.Continuous(r.now).Reserved() != 0 || r.Setpoint() != 500 {
		t.Errorf("after its lease it gives %d W, and the dip's response %d", r.ContinuousSetpoint(r.now), r.Setpoint())
	}
}

func TestAContinuousPlanChangesInADip(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(5*time.Second, plan.Nominal)
	r.play(time.Second, 49_600)
	r.grant.Watts = 700
	if r.play(5*time.Minute, 49_600); r.ContinuousSetpoint(r.now) != 700 || r.Setpoint() != 500 || len(r.traced) < 280 {
		t.Errorf("it gives %d W and %d W, and has traced %d s", r.ContinuousSetpoint(r.now), r.Setpoint(), len(r.traced))
	}
}

// Promise 9.
func TestAContinuousPlanOutsideTheEnvelopeIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*plan.Continuous){
		"another product": func(c *plan.Continuous) { c.Product = plan.ContinentalFCR },
		"over the rating": func(c *plan.Continuous) { c.Watts = 3001 },
		"too much room":   func(c *plan.Continuous) { c.Room = 3001 },
		"too much charge": func(c *plan.Continuous) { c.Coming = 3001 },
		"a long lease":    func(c *plan.Continuous) { c.Lease = 3 * time.Minute },
		"a distant sale":  func(c *plan.Continuous) { c.In = 3 * time.Hour },
	} {
		r := newLineRig(plan.FCRN)
		spoil(&r.grant.Continuous)
		if r.play(time.Minute, 49_900); r.Continuous(r.now) != (plan.Continuous{}) || r.plan.Version == 0 {
			t.Errorf("%s: it holds %+v", name, r.Continuous(r.now))
		}
	}
}

func TestOnlyAWideningLetsABatteryOfferAContinuousProduct(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	r := newLineRig(0)
	r.config.Authority = checkin.PublicKey(key.Public().(ed25519.PublicKey))
	r.boot()
	if r.play(time.Minute, plan.Nominal); r.last().Product != 0 || r.continuous != nil {
		t.Fatalf("it stated %+v", r.last())
	}
	e := r.config.Envelope
	e.Continuous = plan.FCRN
	r.takeWidening(r.now, warrant.WideningTo(e, 1).Sign(key))
	if r.play(time.Minute, 49_900); r.ContinuousSetpoint(r.now) != 1000 {
		t.Errorf("it gives %d W", r.ContinuousSetpoint(r.now))
	}
}

func TestAStormHasNoByteOfTheContinuousPlan(t *testing.T) {
	storm := func(product plan.ContinuousProduct) (sent [][]byte) {
		r := newLineRig(product)
		r.play(30*time.Second, plan.Nominal)
		r.play(5*time.Second, 49_600)
		r.requests = nil
		r.play(3*time.Second, plan.Nominal)
		for _, q := range r.requests {
			q.Number, q.Left, q.HeldFor = 0, 0, 0
			sent = append(sent, q.Append(nil))
		}
		return sent
	}
	if with, without := storm(plan.FCRN), storm(0); len(with) != 2 || !slices.EqualFunc(with, without, bytes.Equal) {
		t.Errorf("it sent %x, and otherwise %x", with, without)
	}
}

// Promise 2.
func TestABatteryThatCanHoldLessSaysSoAtOnce(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(10*time.Second, plan.Nominal)
	r.reading.Offer = 600
	asked := len(r.requests)
	if r.play(5*time.Second, plan.Nominal); r.last().Offer != 600 || len(r.requests) != asked+1 {
		t.Errorf("it has said %+v, in %d requests", r.last(), len(r.requests)-asked)
	}
}

func TestTalliesAndTheTraceSayWhatWasDone(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(plan.Quarter, plan.Nominal)
	r.play(5*time.Minute, 49_940)
	r.play(9*time.Minute, 50_050)
	r.reading.Unread = true
	r.play(time.Minute, plan.Nominal)
	r.reading.Unread = false
	r.play(2*time.Hour, plan.Nominal)

	want := checkin.Tally{Number: 2, From: checkin.Moment{Time: r.offset.Add(plan.Quarter)}, Length: plan.Quarter, Unmeasured: time.Minute}
	// The first reading that fails is a quarter of a second into the last minute.
	want.Means = checkin.Means{Offered: 2054, Held: 934, OwedUp: 200, OwedDown: 300, Up: 200, Down: 300, Baseline: 373}
	if got := r.saved[1]; got != want {
		t.Errorf("the second tally is\n%+v, not\n%+v", got, want)
	}
	for i, tally := range r.saved {
		if tally.Number != uint32(i+1) || i > 0 && tally.From.Time != r.saved[i-1].End() {
			t.Errorf("tally %d is %+v", i, tally)
		}
	}
	if signed := slices.DeleteFunc(slices.Clone(r.requests), func(q checkin.Request) bool { return !q.NeedsProof() }); len(signed) > 3 || len(r.saved) < 6 {
		t.Errorf("%d requests carried %d tallies", len(signed), len(r.saved))
	}
	for after, want := range map[time.Duration]checkin.TraceSecond{16 * time.Minute: {Draw: -200, Baseline: 400, Share: 1000}, 25 * time.Minute: {Draw: 900, Baseline: 400, Share: 1000}, 1770 * time.Second: {}} {
		if got := r.traced[r.offset.Add(after)]; got != want {
			t.Errorf("after %v the trace has %+v", after, got)
		}
	}
	var added int
	for _, q := range r.requests {
		added += len(q.Append(nil))
		q.Continuous, q.Trace, q.Tallies = checkin.ContinuousState{}, checkin.Trace{}, nil
		added -= len(q.Append(nil))
	}
	if lacking := int(r.now/1e9) - 60 - len(r.traced); lacking < 0 || lacking > 25 || added*24*2/5 > 350_000 {
		t.Errorf("the trace lacks %d s, and all this adds %d bytes a day", lacking, added*24*2/5)
	}
}

func TestAPowerCutLosesOnlyTheTallyingSinceTheLastRenewal(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.grant.TallyEvery = time.Minute
	r.play(5*time.Minute, 49_900)
	r.boot()
	if r.play(250*time.Millisecond, 49_900); r.ContinuousSetpoint(r.now) != 0 {
		t.Error("the plan outlived the boot")
	}
	r.play(12*time.Minute, 49_900)
	if len(r.saved) != 2 || r.saved[1].End() != r.offset.Add(plan.Quarter) || r.saved[0].Up+r.saved[1].Up < 970 || r.saved[0].Up+r.saved[1].Up > 1000 {
		t.Errorf("saved %+v", r.saved)
	}
}

func TestATallyEndsWhenTheClustersClockSteps(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.grant.TallyEvery = time.Minute
	r.play(5*time.Minute, 49_900)
	r.offset = r.offset.Add(-time.Hour)
	if r.play(12*time.Minute, 49_900); len(r.saved) != 2 || r.saved[1].End() != r.offset.Add(plan.Quarter) || r.saved[0].Up+r.saved[1].Up < 995 {
		t.Errorf("saved %+v", r.saved)
	}
}

func TestTalliesAreSentAgainAfterARestore(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.grant.TallyEvery = time.Minute
	r.play(50*time.Minute, 49_950)
	before := r.saved
	r.saved, r.mark = nil, 5
	if r.play(time.Minute, 49_950); len(before) != 3 || !slices.Equal(r.saved, before) {
		t.Errorf("of %d tallies it sent %+v again", len(before), r.saved)
	}
}

func TestABatteryWhoseTalliesAreNotSavedStopsSellingAndKeepsThem(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.discards = true
	for range maxUnsavedTallies + 5 {
		r.offset = r.offset.Add(time.Hour) // each step ends a tally
		r.play(30*time.Second, 49_950)
	}
	r.play(3*time.Minute, 49_950)
	if kept := r.stored().Tallies.List; r.last().Reach != 0 || r.ContinuousSetpoint(r.now) != 0 || kept[0].Number != 1 {
		t.Fatalf("it states %+v, with %d tallies", r.last(), len(kept))
	}
	r.discards = false
	if r.play(12*time.Minute, 49_950); len(r.saved) < maxUnsavedTallies || r.ContinuousSetpoint(r.now) != 500 {
		t.Errorf("%d were saved, and it gives %d W", len(r.saved), r.ContinuousSetpoint(r.now))
	}
}

// If the cluster's clock drifts, all homes set theirs within minutes. In a small fleet, two that skipped one second made it a gap.
func TestADriftingClockLeavesNoGapInTheTrace(t *testing.T) {
	for _, drift := range []unit.UTC{-1, 1} {
		r := newLineRig(plan.FCRN)
		from := r.offset.Add(time.Minute)
		for range 3000 {
			r.offset += drift
			r.play(time.Second, 49_950)
		}
		for at := from; at < from.Add(48*time.Minute); at += 1000 {
			if _, traced := r.traced[at]; !traced {
				t.Errorf("with a drift of %d ms a second, the trace lacks %v", drift, at)
			}
		}
	}
}

// K3008.
func TestANewLeadersClockLeavesNoGapInTheTrace(t *testing.T) {
	r := newLineRig(plan.FCRN)
	from := r.offset.Add(time.Minute)
	for range 20 {
		r.era, r.offset = r.era+1, r.offset+330
		r.play(2*time.Minute, 49_950)
	}
	for at := from; at < from.Add(35*time.Minute); at += 1000 {
		if _, traced := r.traced[at]; !traced {
			t.Errorf("the trace lacks %v", at)
		}
	}
}

func TestTheLongestTraceAndTalliesFitARequest(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.config.Rating, r.config.Program, r.grant.TallyEvery = checkin.MaxWatts, string(bytes.Repeat([]byte{'x'}, 64)), time.Minute
	r.boot()
	r.discards = true
	for i := range 600 {
		r.cut = i%100 > 5
		r.grant.Watts, r.reading.Baseline = checkin.MaxWatts-unit.Watts(i), checkin.MaxWatts*unit.Watts(i%2*2-1)
		r.offset = r.offset.Add(time.Duration(min(i%100/99, 1)) * time.Hour)
		r.play(time.Second, 49_900+unit.Millihertz(i%2*200))
	}
	longest := 0
	for _, q := range r.requests {
		longest = max(longest, len(q.Append(nil))+checkin.SignatureBytes+checkin.TagsBytes)
	}
	if longest > checkin.MaxBody || longest < checkin.MaxBody/2 {
		t.Errorf("the longest has %d bytes", longest)
	}
}

// Promises 1 and 9.
func TestOnlyTheLineFollowsItsTestAndOnlyWithinItsLimit(t *testing.T) {
	for most, want := range map[unit.Watts]unit.Watts{1000: 1000, 999: 0} {
		for _, real := range []unit.Millihertz{49_850, 50_150} {
			r := newLineRig(plan.FCRN)
			r.config.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
			r.boot()
			r.play(5*time.Second, plan.Nominal)
			test := warrant.Test{
				Start: r.offset.Add(time.Duration(r.now) + time.Second), Shards: []checkin.ShardID{r.config.ID.Shard()}, MostWatts: most, Continuous: true,
				Signal: warrant.Signal{Points: []warrant.Point{{Frequency: 49_500}, {At: time.Hour, Frequency: 49_500}}},
			}
			r.hearOfTest(r.now, &checkin.Reply{Test: string(test.Sign(authority))})
			if r.play(5*time.Minute, 50_050); r.ContinuousSetpoint(r.now) != want || r.Activated() || r.Frequency() != 50_050 {
				t.Errorf("with a limit of %d W it gives %d W, and reads %v", most, r.ContinuousSetpoint(r.now), r.Frequency())
			}
			if tally := r.UnsavedTallies()[0]; tally.OwedUp > 0 || tally.Offered > 20 {
				t.Errorf("its tally is %+v", tally)
			}
			if r.play(time.Second, real); r.ContinuousSetpoint(r.now) != plan.FCRN.At(1000, real) || r.TestsLine() {
				t.Errorf("at a real %v it gives %d W", real, r.ContinuousSetpoint(r.now))
			}
		}
	}
}

// A battery is told of a small change only once a second. If the sensor's noise chose the way, what it gave meanwhile would cancel out.
func TestATallyGoesByTheWayThatTheBatteryWasTold(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(5*time.Second, plan.Nominal)
	r.reading.Told, r.reading.Draw = 90, r.reading.Baseline-90
	for range 100 {
		for _, f := range []unit.Millihertz{49_995, 50_005} {
			r.run(250*time.Millisecond, f)
			r.ObserveContinuous(r.now, r.reading)
		}
	}
	if tally := r.UnsavedTallies()[0]; tally.Up != 5 || tally.Down != 0 {
		t.Errorf("90 W for 50 s are tallied as %+v", tally)
	}
}

// Each of these tallies has about 400 J, which is under half of its least step.
func TestAQuarterHoursTalliesAreRoundedOnlyOnce(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(5*time.Second, plan.Nominal)
	for range 9 {
		r.offset = r.offset.Add(10 * time.Second)
		r.play(20*time.Second, 49_998)
	}
	var up unit.Watts
	for _, tally := range r.Device.disk.Tallies.List {
		up += tally.Up
	}
	if n := len(r.Device.disk.Tallies.List); n < 8 || up != 4 {
		t.Errorf("20 W for 180 s came to %d W of a quarter-hour, in %d tallies", up, n)
	}
}

// tallied returns the watts that some tallies gave upwards.
func tallied(tallies []checkin.Tally) (up unit.Watts) {
	for _, t := range tallies {
		up += t.Up
	}
	return up
}

// H3105. The shell takes no checkpoints.
func TestATallyIsWrittenWhenItsLeaseEnds(t *testing.T) {
	r := newLineRig(plan.FCRN)
	r.play(time.Minute, 49_920)
	r.cut = true
	r.play(3*time.Minute, 49_920)
	if kept, given := tallied(r.stored().Tallies.List), tallied(r.UnsavedTallies()); kept != given || given < 140 {
		t.Errorf("the disk has %d W of %d", kept, given)
	}
}

// H3112.
func TestAHomeWhoseDiskHasFailedStillSendsItsTallies(t *testing.T) {
	for name, then := range map[string]func(*lineRig){
		"in calm":         func(*lineRig) {},
		"after a dip":     func(r *lineRig) { r.play(3*time.Second, 49_500) },
		"after a restart": func(r *lineRig) { r.boot() },
		"once the cluster has room": func(r *lineRig) {
			r.play(3*time.Second, 49_500)
			r.discards, r.requests = true, nil
			if r.play(10*time.Minute, plan.Nominal); len(r.requests) > 60 {
				t.Errorf("it sent %d requests in ten minutes", len(r.requests))
			}
			r.discards = false
		},
	} {
		r := newLineRig(plan.FCRN)
		r.play(time.Minute, 49_920)
		r.diskDead = true
		r.play(30*time.Second, 49_920)
		then(r)
		r.play(5*time.Minute, 49_920)
		if saved, given := tallied(r.saved), tallied(r.Device.disk.Tallies.List); saved != given || given < 30 {
			t.Errorf("%s: %d W of %d are saved", name, saved, given)
		}
		requests := len(r.requests)
		if r.play(5*time.Minute, 49_920); len(r.requests) > requests || !r.request.AckOnly {
			t.Errorf("%s: it went on to send %+v", name, r.request)
		}
	}
}
