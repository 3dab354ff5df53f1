package reserve

import (
	"slices"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/trend"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Minutes gathers readings of the reserve into minutes of the fleet group's history.
type Minutes struct{ open map[string]trend.Bucket }

// Add takes in a reading under a schedule. If that begins a new minute, it returns the one before.
func (m *Minutes) Add(c *api.Capacity, schedule contract.Schedule) (ended *fleet.Minute) {
	minute := trend.MinuteOf(unit.FromTime(c.Time))
	if m.open[""].From != minute {
		if m.open != nil {
			ended = &fleet.Minute{Reserve: m.open}
		}
		m.open = make(map[string]trend.Bucket)
	}
	// A region that is stood down has no share, but what it sold stays sold.
	sold, stoodDown := schedule.AsSold().At(unit.FromTime(c.Time)), map[string]unit.Watts{}
	for _, r := range c.Regions {
		if slices.Contains(schedule.StoodDown, r.Name) {
			stoodDown[r.Name] = sold.Shares[r.Name] - r.Share
			stoodDown[""] += stoodDown[r.Name]
		}
	}
	for _, r := range append([]api.Region{{Reserve: c.Fleet}}, c.Regions...) {
		m.open[r.Name] = m.open[r.Name].Plus(trend.Reading(minute, r.Armed, r.Share+stoodDown[r.Name], r.Offered))
		// A home that responds offers no more than it gives, which says nothing of what could be sold.
		if offers := fleet.OffersOf(r.Name, r.Product.String()); r.Name != "" && r.Unknown == 0 && 20*r.Devices.Responding <= r.Devices.Leased {
			m.open[offers] = m.open[offers].Plus(trend.Reading(minute, r.OfferFor(r.Product)))
		}
	}
	return ended
}

// AddFrequency gives a minute those of the meter's samples that lie in it.
func AddFrequency(m *fleet.Minute, trace settlement.Trace) {
	minute := m.Reserve[""].From
	for _, sample := range trace {
		if trend.MinuteOf(sample.At) == minute {
			m.Frequency = m.Frequency.Plus(trend.Reading(minute, sample.Frequency))
		}
	}
}

// History returns the answer to a query as the API gives it.
func History(q trend.Query, past fleet.Past, side plan.Side) api.History {
	h := api.History{Step: api.InSeconds(q.Step()), Reserve: []api.PastReserve{}, Frequency: []api.PastFrequency{}}
	for _, b := range past.Reserve {
		h.Reserve = append(h.Reserve, api.PastReserve{
			From: b.From.Time(), Armed: unit.Watts(b.Mean(0)), ArmedLowest: unit.Watts(b.Lowest), Share: unit.Watts(b.Mean(1)), Offered: unit.Watts(b.Mean(2)),
		})
	}
	hz := func(millihertz int64) float64 { return side.Hz(unit.Millihertz(millihertz)) }
	for _, b := range past.Frequency {
		one, other := hz(b.Lowest), hz(b.Highest)
		h.Frequency = append(h.Frequency, api.PastFrequency{From: b.From.Time(), Mean: hz(b.Mean(0)), Lowest: min(one, other), Highest: max(one, other)})
	}
	return h
}
