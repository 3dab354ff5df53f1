package settlement

import (
	"time"

	"prearm/internal/core/band"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// longestMemory bounds how far back a live figure looks. No product's response lasts so long.
const longestMemory = 2 * time.Hour

// An Owing is what is owed in an event that is still running, as of the meter's latest sample. It is zero in calm.
type Owing struct {
	Event        EventID
	Crossing, At unit.UTC
	// Owed is by region. Since is when that last rose from nothing, which is after the crossing if its product begins deeper.
	Owed  map[string]unit.Watts
	Since map[string]unit.UTC
}

// Owing returns what a contract owes at the last sample that is not after a time.
func (m *Meter) Owing(sold contract.Contract, by unit.UTC) Owing {
	trace := m.Trace[:m.Trace.search(by+1)]
	if len(m.Events) == 0 || len(trace) == 0 {
		return Owing{}
	}
	e, at := m.Events[len(m.Events)-1], trace[len(trace)-1].At
	running := at < e.End.Add(plan.ReleaseDwell)
	if at < e.Crossing || !running && (!e.Timed || at.Sub(e.End) > longestMemory) {
		return Owing{}
	}
	trace = trace[trace.search(max(e.Crossing, at.Add(-longestMemory))):]
	o := Owing{Event: e.ID, Crossing: e.Crossing, At: at, Owed: make(map[string]unit.Watts), Since: make(map[string]unit.UTC)}
	perMegawatt, since := make(map[contract.Product]unit.Watts), make(map[contract.Product]unit.UTC)
	for region, share := range sold.Shares {
		product := sold.ProductOf(region)
		if _, known := perMegawatt[product]; !known {
			perMegawatt[product], since[product] = trace.owedAfter(product, unit.Megawatt)
		}
		o.Owed[region] = share * perMegawatt[product] / unit.Megawatt
		o.Since[region] = since[product]
		running = running || o.Owed[region] > 0
	}
	if !running {
		return Owing{}
	}
	return o
}

// owedAfter returns what a share owes at the end of a trace, and since when it has owed something, or nothing. Each sample counts until the next.
func (tr Trace) owedAfter(p contract.Product, share unit.Watts) (unit.Watts, unit.UTC) {
	var frequency []unit.Millihertz
	t := tr[0].At
	for i, next := range tr[1:] {
		for ; t < next.At; t = t.Add(Tick) {
			frequency = append(frequency, tr[i].Frequency)
		}
	}
	frequency = append(frequency, tr[len(tr)-1].Frequency)
	owed := band.Owed(p, share, frequency)
	last := len(owed) - 1
	first := last
	for first > 0 && (owed[first-1] > 0) == (owed[last] > 0) {
		first--
	}
	return owed[last], tr[0].At.Add(time.Duration(first) * Tick)
}
