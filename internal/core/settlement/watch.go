package settlement

import (
	"sort"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Watch says how events are found in the trace, from a time on.
type Watch struct {
	From unit.UTC
	Band plan.Band `json:",omitempty"`
	// While frequency is at TimedAt or under, a home may begin a timed response. So the event lasts for Timed more.
	TimedAt unit.Millihertz `json:",omitempty"`
	Timed   time.Duration   `json:",omitempty"`
	// Lease is how long homes may hold such plans after the next watch has begun.
	Lease time.Duration `json:",omitempty"`
}

// WatchOf returns the watch that takes in every response under a contract.
func WatchOf(band plan.Band, c contract.Contract, from unit.UTC) Watch {
	return Watch{From: from, Band: band}.with(sales.Of(c), c.Lease)
}

// with returns the watch that also takes in every response to some sales. Homes' envelopes must have allowed that,
// so their products show a widening that a restore has forgotten.
func (w Watch) with(sold []sales.Sale, lease time.Duration) Watch {
	for _, sale := range sold {
		if sale.Watts == 0 {
			continue
		}
		rules := sale.Product.Rules
		if reach := rules.Reach(); reach > w.Band.Trigger() && plan.BandOf(reach).Release() < w.Band.Nominal() {
			w.Band = plan.BandOf(reach)
		}
		if rules.Manner == plan.Timed {
			w.TimedAt, w.Timed, w.Lease = max(w.TimedAt, rules.Trigger()), max(w.Timed, sale.Endurance), lease
		}
	}
	return w
}

// Watches are in order of time. Before the first, the zero Watch applies.
type Watches []Watch

func (ws Watches) at(t unit.UTC) Watch {
	if i := sort.Search(len(ws), func(i int) bool { return ws[i].From > t }); i > 0 {
		return ws[i-1]
	}
	return Watch{}
}

// inForce is at, with the timed products of the earlier watches whose plans may still be valid.
func (ws Watches) inForce(t unit.UTC) Watch {
	i := sort.Search(len(ws), func(i int) bool { return ws[i].From > t }) - 1
	if i < 0 {
		return Watch{}
	}
	w := ws[i]
	for ; i > 0 && t < ws[i].From.Add(contract.MaxLease); i-- {
		if earlier := &ws[i-1]; t < ws[i].From.Add(earlier.Lease) {
			w.TimedAt, w.Timed = max(w.TimedAt, earlier.TimedAt), max(w.Timed, earlier.Timed)
		}
	}
	return w
}

// Then returns the watches, with next in the place of those that begin no sooner. It leaves out any that changes nothing.
func (ws Watches) Then(next Watches) Watches {
	kept := sort.Search(len(ws), func(i int) bool { return ws[i].From >= next[0].From })
	ws = ws[:kept:kept]
	for _, w := range next {
		before := ws.at(w.From)
		if before.From = w.From; before != w {
			ws = append(ws, w)
		}
	}
	return ws
}

// Since returns the watches from a time on.
func (ws Watches) Since(t unit.UTC) Watches {
	first := ws.at(t)
	first.From = t
	return append(Watches{first}, ws[sort.Search(len(ws), func(i int) bool { return ws[i].From > t }):]...)
}

// Under returns the watches, with the products of some stretches, which follow each other, from the first of those on.
func (ws Watches) Under(planned []sales.Stretch) Watches {
	var next Watches
	for _, s := range planned {
		next = append(next, Watch{From: s.From, Band: ws.at(s.From).Band}.with(s.Sales, s.Lease))
		for i := sort.Search(len(ws), func(i int) bool { return ws[i].From > s.From }); i < len(ws) && ws[i].From < s.To; i++ {
			next = append(next, Watch{From: ws[i].From, Band: ws[i].Band}.with(s.Sales, s.Lease))
		}
	}
	return ws.Then(next)
}

// low reports whether a sample is below its band's release.
func (ws Watches) low(s Sample) bool { return s.Frequency < ws.at(s.At).Band.Release() }

// trigger returns that of a sample's band.
func (ws Watches) trigger(s Sample) unit.Millihertz { return ws.at(s.At).Band.Trigger() }

// zone counts how many of the levels that bound events a sample is under.
func (ws Watches) zone(s Sample) int {
	switch w := ws.inForce(s.At); {
	case w.Timed > 0 && s.Frequency <= w.TimedAt:
		return 3
	case s.Frequency <= w.Band.Trigger():
		return 2
	case s.Frequency < w.Band.Release():
		return 1
	}
	return 0
}
