package conform

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	second = time.Second
	// tick is the time between readings, and the shortest round trip.
	tick = 50 * time.Millisecond
	// filterDelay is from a change of frequency until the median of five shows it.
	filterDelay = 3 * tick
	// slack is allowed on each time that the page gives, and atOnce where it says "at once".
	slack  = 300 * time.Millisecond
	atOnce = 500 * time.Millisecond
	// leeway is allowed on power. It is 2% of the share, which lets a battery ignore a few millihertz of noise.
	leeway = share / 50

	nominal  unit.Millihertz = 50_000
	fullLine unit.Millihertz = 49_500
	deep     unit.Millihertz = 49_400
	unread   unit.Millihertz = 0
)

// A bench is one trial's home, grid and cluster. Its times count from the start of the trial.
type bench struct {
	cluster
	ctx     context.Context
	options Options
	rule    string
	dir     string

	harness     *harness
	answered    bool // any line of this trial, so the harness can be run
	now, booted time.Duration
	frequency   unit.Millihertz
	watts       unit.Watts
	// given has the power in each tick so far.
	given []unit.Watts
}

func newBench(ctx context.Context, o Options, rule, dir string) *bench {
	return &bench{cluster: newCluster(), ctx: ctx, options: o, rule: rule, dir: dir, frequency: nominal}
}

// must fails the trial's own rule, unless ok.
func (b *bench) must(ok bool, format string, args ...any) { b.mustFor(b.rule, ok, format, args...) }

// mustFor fails a rule that every trial rests on.
func (b *bench) mustFor(rule string, ok bool, format string, args ...any) {
	if !ok {
		panic(ending{rule: rule, verdict: Failed, detail: fmt.Sprintf("at %v: ", b.now) + fmt.Sprintf(format, args...)})
	}
}

func (b *bench) abandonOn(err error) {
	if err != nil {
		panic(ending{err: fmt.Errorf("the harness failed in the trial of %s: %w (see docs/guides/test-firmware.md)", b.rule, err)})
	}
}

// boot starts the firmware, after cutting its power if it is running.
func (b *bench) boot() {
	b.cutPower()
	credential, err := json.Marshal(b.credential)
	b.abandonOn(err)
	b.abandonOn(os.WriteFile(filepath.Join(b.dir, "credential.json"), append(credential, '\n'), 0o600))
	b.abandonOn(os.WriteFile(filepath.Join(b.dir, "device.key"), fmt.Appendf(nil, "%x\n", b.deviceKey[:]), 0o600))
	b.harness, err = startHarness(b.ctx, b.options.Command, b.dir)
	b.abandonOn(err)
	b.booted = b.now
}

func (b *bench) cutPower() {
	if b.harness != nil {
		b.harness.kill()
	}
	b.harness, b.watts, b.inFlight = nil, 0, nil
}

func (b *bench) tell(format string, args ...any) {
	actions, err := b.harness.tell(fmt.Sprintf(format, args...))
	b.mustFor("no-crash", !b.answered || !errors.Is(err, errEnded), "%v", err)
	b.abandonOn(err)
	b.answered = true
	for _, a := range actions {
		if a.address == "" {
			b.watts = a.watts
		} else {
			b.receive(a.address, a.datagram)
		}
	}
}

// step passes one tick: a reading, and then the answers that have arrived.
func (b *bench) step() {
	b.given = append(b.given, b.watts)
	b.now += tick
	if uptime := (b.now - b.booted).Milliseconds(); b.frequency == unread {
		b.tell("time %d", uptime)
	} else {
		b.tell("time %d %d", uptime, b.frequency)
	}
	for len(b.inFlight) > 0 && b.inFlight[0].arrives <= b.now {
		p := b.inFlight[0]
		b.inFlight = b.inFlight[1:]
		b.tell("packet %s %x", p.from, p.datagram)
	}
}

// until runs until something is so, and reports whether that came in time.
func (b *bench) until(within time.Duration, done func() bool) bool {
	for end := b.now + within; !done(); b.step() {
		if b.now >= end {
			return false
		}
	}
	return true
}

func (b *bench) run(d time.Duration) { b.until(d, func() bool { return false }) }

// play holds a frequency for a time.
func (b *bench) play(f unit.Millihertz, d time.Duration) {
	b.frequency = f
	b.run(d)
}

// await returns the first request from now on that fits, or nil if none comes in time. Resends do not count.
func (b *bench) await(within time.Duration, fits func(*request) bool) (found *request) {
	seen := len(b.requests)
	b.until(within, func() bool {
		for ; found == nil && seen < len(b.requests); seen++ {
			if q := b.requests[seen]; q.first == q && fits(q) {
				found = q
			}
		}
		return found != nil
	})
	return found
}

// next returns the next request that asks for a plan.
func (b *bench) next() *request {
	q := b.await(silence+second, func(q *request) bool { return !q.AckOnly })
	b.mustFor("come-back", q != nil, "it has made no request for longer than silence_s")
	return q
}

// join boots the firmware, and returns its first request.
func (b *bench) join() *request {
	b.boot()
	q := b.await(silence, func(*request) bool { return true })
	b.mustFor("handshake", q != nil, "it has sent %d hellos, and no request under the key of a welcome", len(b.hellos))
	return q
}

// arm boots the firmware, and leaves it with a plan of the given curve, in a calm. The cluster goes on renewing that.
func (b *bench) arm(c plan.Curve) {
	b.terms.Curve = c
	b.join()
	b.awaitPlan("take-plan")
}

func (b *bench) awaitPlan(rule string) {
	q := b.await(silence, func(q *request) bool { return q.Version > 0 && q.Curve == b.terms.Curve })
	b.mustFor(rule, q != nil, "it names no plan of %d W. Its last offer was %d W", b.terms.Curve.Watts, b.requests[len(b.requests)-1].Offer)
	b.run(2 * second)
}

// answerOnce changes the reply to the next request that asks for a plan, and returns that request.
func (b *bench) answerOnce(edit func(*checkin.Reply)) *request {
	b.edit = func(q *request, a *checkin.Reply) {
		if !q.AckOnly {
			edit(a)
			b.edit = nil
		}
	}
	return b.next()
}

// takes offers one grant in place of the usual ones, and reports whether the firmware then names or holds it.
func (b *bench) takes(change func(*plan.Plan)) bool {
	b.granting = false
	p := b.grant()
	change(&p)
	before := b.answerOnce(func(a *checkin.Reply) { a.Plan, a.Confirm = p, true })
	after := b.next()
	return after.Version != before.Version || after.Curve.Watts > 0 && after.Curve != before.Curve
}

func (b *bench) giving(watts unit.Watts) bool { return within(b.watts, watts, leeway) }

// reaches sets the frequency, and gives the firmware a second to come to a power.
func (b *bench) reaches(f unit.Millihertz, watts unit.Watts) {
	b.play(f, second)
	b.must(b.giving(watts), "after 1 s at %v it gives %d W, and owes %d W", f, b.watts, watts)
}

// keeps requires a power all through a time at one frequency.
func (b *bench) keeps(f unit.Millihertz, watts unit.Watts, d time.Duration) {
	b.frequency = f
	strayed := b.until(d, func() bool { return !b.giving(watts) })
	b.must(!strayed, "at %v it gives %d W, and owes %d W", f, b.watts, watts)
}

// endsAt requires that the power stays as it is until a time, and is then nothing.
func (b *bench) endsAt(due time.Duration) {
	watts := b.watts
	b.until(due+slack-b.now, func() bool { return !b.giving(watts) })
	b.must(b.watts == 0 && within(b.now, due, slack), "it gives %d W, and was to go from %d W to nothing at %v", b.watts, watts, due)
}

// dip begins a response at full power, and returns the time of the crossing.
func (b *bench) dip(length time.Duration) time.Duration {
	crossed := b.now + filterDelay
	b.play(deep, second)
	rule := "full-power"
	if b.terms.Curve.Shape == plan.Line && b.watts > share {
		rule = "line"
	}
	b.mustFor(rule, b.giving(share), "after 1 s at %v it gives %d W, and owes %d W", deep, b.watts, share)
	b.run(length - second)
	return crossed
}

// recover brings the frequency back, and returns when the release is due.
func (b *bench) recover() time.Duration {
	b.frequency = nominal
	return b.now + filterDelay + second
}

// nextReport returns the next request that has a report.
func (b *bench) nextReport() *request {
	q := b.await(silence, func(q *request) bool { return len(q.Reports) > 0 })
	b.mustFor("release", q != nil, "it has sent no report")
	return q
}

func within[T ~int32 | ~int64 | ~int](got, want, leeway T) bool {
	return got >= want-leeway && got <= want+leeway
}
