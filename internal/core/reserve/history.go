package reserve

import (
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/trend"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// readingsApart is the most time between two readings of the reserve for which they stand. One reading may be missed.
const readingsApart = 10 * time.Second

// Minutes gathers readings of the reserve into minutes of the fleet group's history.
type Minutes struct {
	minute unit.UTC
	open   map[string]trend.Bucket
	// wholeAt is the time of the last reading, for each region of which that heard every shard.
	wholeAt map[string]unit.UTC
}

// Add takes in a reading. If that begins a new minute, it returns the one before.
// A reserve that was not all heard adds nothing, since its sums would pass for a shortfall.
func (m *Minutes) Add(c *api.Capacity) (ended *fleet.Minute) {
	now := unit.FromTime(c.Time)
	minute, wholeAt := trend.MinuteOf(now), m.wholeAt
	if minute != m.minute {
		if m.open != nil {
			ended = &fleet.Minute{Reserve: m.open, Frequency: trend.Bucket{From: m.minute}}
		}
		m.minute, m.open = minute, make(map[string]trend.Bucket)
	}
	m.wholeAt = make(map[string]unit.UTC)
	for _, r := range append([]api.Region{{Reserve: c.Fleet}}, c.Regions...) {
		if r.Unknown > 0 {
			continue
		}
		m.wholeAt[r.Name] = now
		reading := trend.Reading(minute, r.Armed, r.Sold(), r.Offered)
		if last := wholeAt[r.Name]; last < now && now.Sub(last) <= readingsApart {
			reading.Known = int64(now - max(last, minute))
			if last < minute && ended != nil {
				before := ended.Reserve[r.Name]
				before.Known += int64(minute - last)
				ended.Reserve[r.Name] = before
			}
		}
		m.open[r.Name] = m.open[r.Name].Plus(reading)
		// A home that responds offers no more than it gives, which says nothing of what could be sold.
		if offers := fleet.OffersOf(r.Name, r.Product.String()); r.Name != "" && 20*r.Devices.Responding <= r.Devices.Leased {
			ready := r.GivenNotice() // a forecast is for a sale that is booked ahead
			m.open[offers] = m.open[offers].Plus(trend.Reading(minute, ready.Fit(r.Product, ready.OfferFor(r.Product))))
		}
	}
	for i := 0; c.Continuous != nil && i < len(c.Continuous.Regions); i++ {
		if r := c.Continuous.Regions[i]; !r.Unheard {
			offers := fleet.OffersOf(r.Name, c.Continuous.Product.String())
			m.open[offers] = m.open[offers].Plus(trend.Reading(minute, r.Reach))
		}
	}
	return ended
}

// AddFrequency gives a minute the part of the meter's trace that lies in it. A meter keeps far more samples of a dip
// than of calm, so each counts for the time that is nearer to it than to its neighbours.
func AddFrequency(m *fleet.Minute, trace settlement.Trace) {
	from, to := m.Frequency.From, m.Frequency.From.Add(time.Minute)
	halfway := func(i, neighbour int) unit.UTC {
		at := trace[i].At
		if neighbour < 0 || neighbour == len(trace) || trace[neighbour].At.Sub(at).Abs() > settlement.MaxGap {
			return at
		}
		return min(max((at+trace[neighbour].At)/2, from), to)
	}
	for i, sample := range trace {
		if from <= sample.At && sample.At < to {
			m.Frequency = m.Frequency.Plus(trend.Reading(from, sample.Frequency).Times(max(int64(halfway(i, i+1)-halfway(i, i-1)), 1)))
		}
	}
}

// gaps finds the steps, from the first bucket until the last minute that should be recorded, whose readings do not stand for all of their time.
func gaps(q trend.Query, buckets []trend.Bucket) (found []api.HistoryGap) {
	if len(buckets) == 0 {
		return nil
	}
	recorded := trend.MinuteOf(q.Now.Add(-readingsApart))
	last := min(recorded, q.StepOf(q.To).Add(q.Step()))
	note := func(from, to unit.UTC, known int64) {
		to = min(to, last)
		unknown := api.InSeconds(to.Sub(from + unit.UTC(known)))
		switch n := len(found) - 1; {
		case unknown <= 0:
		case n >= 0 && found[n].To.Equal(from.Time()):
			found[n].To, found[n].Unknown = to.Time(), found[n].Unknown+unknown
		default:
			found = append(found, api.HistoryGap{From: from.Time(), To: to.Time(), Unknown: unknown})
		}
	}
	next := buckets[0].From
	for _, b := range buckets {
		note(next, b.From, 0)
		next = b.From.Add(q.Step())
		note(b.From, next, b.Known)
	}
	note(next, last, 0)
	return found
}

// History returns the answer to a query as the API gives it.
func History(q trend.Query, past fleet.Past, side plan.Side) api.History {
	h := api.History{Step: api.InSeconds(q.Step()), Reserve: []api.PastReserve{}, Frequency: []api.PastFrequency{}}
	for _, b := range past.Reserve {
		h.Reserve = append(h.Reserve, api.PastReserve{
			From: b.From.Time(), Armed: unit.Watts(b.Mean(0)), ArmedLowest: unit.Watts(b.Lowest), Share: unit.Watts(b.Mean(1)), Offered: unit.Watts(b.Mean(2)),
		})
	}
	h.Gaps = gaps(q, past.Reserve)
	hz := func(millihertz int64) float64 { return side.Hz(unit.Millihertz(millihertz)) }
	for _, b := range past.Frequency {
		one, other := hz(b.Lowest), hz(b.Highest)
		h.Frequency = append(h.Frequency, api.PastFrequency{From: b.From.Time(), Mean: hz(b.Mean(0)), Lowest: min(one, other), Highest: max(one, other)})
	}
	return h
}
