package device

import (
	"cmp"
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// keptTallies that were called saved are kept, as receipts are. That is a day of them.
	keptTallies = 96
	// With maxUnsavedTallies the device takes no more continuous plans, so it never has to drop one.
	maxUnsavedTallies = 2 * keptTallies
	// maxTallies leaves room for the plan that it then holds to run out.
	maxTallies = keptTallies + maxUnsavedTallies + 8
	// driftAllowed is how far the time of tallies may be from the cluster's, beyond the doubt about that, before it is set again.
	driftAllowed = 500 * time.Millisecond
)

// Tallies are the part of a [State] that accounts for continuous plans.
type Tallies struct {
	// List is oldest first. The last may still be growing, and is written down at each renewal, at checkpoints, and when the lease ends.
	List []checkin.Tally
	// Saved is how many of the first are on three disks.
	Saved int
	// Every is the last [checkin.ContinuousGrant.TallyEvery].
	Every time.Duration
}

func (t *Tallies) full() bool { return len(t.List)-t.Saved >= maxUnsavedTallies }

func (t *Tallies) append(b []byte) []byte {
	return wire.Millis(wire.Uint(checkin.AppendTallies(b, t.List), t.Saved), t.Every)
}

func readTallies(r *wire.Reader) (t Tallies) {
	t.List = checkin.ReadTallies(r, nil, maxTallies)
	t.Saved, t.Every = int(r.UpTo(uint64(len(t.List)))), r.Millis()
	return t
}

// A continuousLedger adds up the running tally.
type continuousLedger struct {
	// at is how far it has got. clock gives the cluster's time, and is not moved by each reply's jitter.
	at    unit.Instant
	clock timeFix
	// rates have held since the last reading or grant.
	rates checkin.Means

	// running says that the last tally on disk is the one that joules and unmeasured belong to.
	running    bool
	joules     [8]float64
	unmeasured time.Duration
}

// noteRates works out what the tally grows by from now on.
func (d *Device) noteRates(now unit.Instant) {
	c := d.continuous
	share, owed := d.Continuous(now).Watts, d.ContinuousSetpoint(now)
	offer, reach := d.continuousOffer(now)
	m := checkin.Means{Offered: reach, Held: min(share, offer), OwedUp: max(owed, 0), OwedDown: max(-owed, 0)}
	if gives := withinRange(c.reading.Baseline - c.reading.Draw); share > 0 {
		m.Baseline, m.Error = c.reading.Baseline, withinRange(max(gives-owed, owed-gives))
		if way := cmp.Or(c.reading.Told, owed); way > 0 {
			m.Up = gives
		} else if way < 0 {
			m.Down = -gives
		}
	}
	if d.Testing() || d.TestsLine() { // it is not following the grid
		m = checkin.Means{}
	}
	c.ledger.rates = m
}

// redate sets the ledger's clock by the cluster's, if the two have parted. A tally has one clock, so that ends it.
func (d *Device) redate(now unit.Instant) {
	c, told := d.continuous, d.calendar.best.extrapolate(now)
	l := &c.ledger
	own := l.moment(now)
	sameClock := l.clock.known() && own.Era == told.Era
	if sameClock && own.Time.Sub(told.Time).Abs() <= told.uncertainty+driftAllowed {
		return
	}
	// Drift or a new leader parts them by under a second, so the one that the clock is set past has only just begun. It is no gap in the log.
	if passed := told.Time - told.Time%1000; l.clock.known() && passed == own.Time-own.Time%1000+1000 && c.measures(now) && c.plan.Watts > 0 {
		c.trace.add(checkin.Moment{Era: told.Era, Time: passed}, &c.reading, c.plan.Watts)
	}
	l.clock, l.running = told, false
}

// begin starts a tally. One that shares its quarter-hour with the last takes over what that lost by rounding, so that their sum
// is rounded only once. Each change of leader may start one, and a few seconds' energy would round to nothing.
func (l *continuousLedger) begin(sameQuarter bool) {
	if !sameQuarter {
		l.joules = [8]float64{}
	}
	for i, joules := range l.joules {
		l.joules[i] = math.Remainder(joules, plan.Quarter.Seconds())
	}
	l.running, l.unmeasured = true, 0
}

func (l *continuousLedger) moment(at unit.Instant) checkin.Moment {
	return l.clock.extrapolate(at).Moment
}

// account brings the tallies and the trace up to now, a second of the cluster's time at a go.
func (d *Device) account(now unit.Instant) {
	c := d.continuous
	l := &c.ledger
	for end := min(now, c.expires); l.at < end; {
		from, stale := l.moment(l.at), c.readAt.Add(continuousReadingLasts)
		second := checkin.Moment{Era: from.Era, Time: from.Time - from.Time%1000 + 1000}
		secondAt := l.clock.at.Add(second.Time.Sub(l.clock.Time))
		to, measured := min(end, secondAt), c.measures(l.at)
		if measured {
			to = min(to, stale)
		}
		d.grow(from, to.Sub(l.at), measured)
		if l.at = to; to == secondAt && measured && c.plan.Watts > 0 {
			c.trace.add(second, &c.reading, c.plan.Watts)
		}
	}
	if l.at = max(l.at, now); l.running && now >= c.expires {
		l.running = false
		d.disk.changes++ // no renewal will write it down
	}
}

// grow adds a time within one second to the running tally. It starts no write, or every home would write as a quarter-hour began.
func (d *Device) grow(from checkin.Moment, length time.Duration, measured bool) {
	l, ts := &d.continuous.ledger, &d.disk.Tallies
	from.Time -= from.Time % 1000
	if n := len(ts.List); !l.running || plan.QuarterOf(ts.List[n-1].From.Time) != plan.QuarterOf(from.Time) {
		next := checkin.Tally{Number: 1, From: from}
		if n > 0 {
			next.Number = ts.List[n-1].Number + 1
		}
		l.begin(n > 0 && plan.QuarterOf(ts.List[n-1].From.Time) == plan.QuarterOf(from.Time))
		ts.List = append(ts.List, next)
	}
	rates := l.rates
	if !measured {
		rates = checkin.Means{OwedUp: rates.OwedUp, OwedDown: rates.OwedDown, Error: rates.OwedUp + rates.OwedDown}
		if d.continuous.plan.Watts > 0 {
			l.unmeasured += length
		}
	}
	t := &ts.List[len(ts.List)-1]
	t.Length, t.Unmeasured = from.Time.Sub(t.From.Time)+time.Second, l.unmeasured.Round(time.Second)
	means := t.Each()
	for i, rate := range rates.Each() {
		l.joules[i] += float64(*rate) * length.Seconds()
		*means[i] = unit.Watts(math.RoundToEven(l.joules[i] / plan.Quarter.Seconds()))
	}
}

// endedTallies returns those that are not yet saved, and have stopped growing.
func (d *Device) endedTallies() []checkin.Tally {
	ended := d.UnsavedTallies()
	if d.continuous != nil && d.continuous.ledger.running {
		ended = ended[:len(ended)-1]
	}
	return ended
}

// addTallies gives a request the tallies that had ended by the device's last turn. Its id fixes that turn within
// the period, so a fleet's tallies come evenly. With a failed disk they cannot wait for it.
func (d *Device) addTallies(now unit.Instant, q *checkin.Request) {
	if ended := d.endedTallies(); len(ended) > 0 && (d.disk.failed(now) || d.turnHasCome(now, ended[0].End())) {
		q.Tallies = ended[:min(len(ended), checkin.MaxTallies)]
		d.exchange.talliesSent = uint8(len(q.Tallies))
	}
}

// turnHasCome reports whether the device has had a turn since a tally's end.
func (d *Device) turnHasCome(now unit.Instant, end unit.UTC) bool {
	if !d.calendar.best.known() {
		return false
	}
	at, every := d.calendar.best.extrapolate(now).Time, unit.UTC(max(d.disk.Tallies.Every, checkin.LeastTallyEvery).Milliseconds())
	own := unit.UTC(uint64(d.config.ID) % uint64(every))
	turn := at - (at+every-own)%every
	return end <= turn || end > at.Add(time.Minute) // the second is by a clock that has since gone back
}

// hearOfTallies takes a reply's word on the request's tallies. The next renewal writes that down: to send one twice does no harm.
func (d *Device) hearOfTallies(a *checkin.Reply) {
	if ts := &d.disk.Tallies; a.TalliesSaved && d.exchange.talliesSent > 0 {
		ts.Saved += int(d.exchange.talliesSent)
		old := max(ts.Saved-keptTallies, 0)
		ts.List, ts.Saved = slices.Delete(ts.List, 0, old), ts.Saved-old
	}
	d.exchange.talliesSent = 0
}

// UnsavedTallies returns the tallies that are not yet saved, oldest first. The last may still be growing.
func (d *Device) UnsavedTallies() []checkin.Tally { return d.disk.Tallies.List[d.disk.Tallies.Saved:] }
