package fleet

import (
	"encoding/json"
	"slices"
	"time"

	"prearm/internal/core/longtrace"
	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A continuous product is scored and paid for at all times, and years later. So its past sales, the frequency at each second
// and the meter's readings of the nodes' clocks go to the group's history, a page at a time. See journal/fcr-n.md.

const (
	// A page is filed once there is about an hour of the trace, or so many sales. It takes at most largestPage of the trace.
	pageOfTrace, pageOfSales, largestPage = 3600, 256, 128 << 10
	// With fullTape waiting to be filed, imports are refused, and any other samples leave a gap.
	fullTape = 8 << 20

	// A page is filed under each hour that it has something of, added to one of these. They are above any audit entry's
	// number, and below the feed's keys. With over maxPageKeys it is filed under the key itself, which every reader asks for.
	salesKey, traceKey = 1 << 59, 1<<59 | 1<<58
	maxPageKeys        = 1024
)

// An Almanac is what has yet to be filed of a continuous product's past.
type Almanac struct {
	// Pages counts those that are filed, and FiledAt is the time of the last.
	Pages   int      `json:",omitempty"`
	FiledAt unit.UTC `json:",omitempty"`
	// Sales are in the order in which they ended, or were declared. Sold says that there have ever been any.
	Sold  bool                      `json:",omitempty"`
	Sales []contract.ContinuousSale `json:",omitempty"`
	Trace longtrace.Tape            `json:",omitempty"`
	// Forged are the times in which the ties that were posted have been said to be forged.
	Forged []settlement.Span `json:",omitempty"`
}

// An almanacPage is a deposit.
type almanacPage struct {
	Number int
	Sales  []contract.ContinuousSale `json:",omitempty"`
	Trace  longtrace.Tape            `json:",omitempty"`
	// Ties are those since the page before. The meter thins out its own, which would leave old quarter-hours with no date.
	Ties timeline.Ties `json:",omitempty"`
}

// FileAlmanac files the almanac's next page, if one is due.
type FileAlmanac struct{}

// fileContinuous keeps sales that have ended.
func (s *State) fileContinuous(ended contract.ContinuousSales) {
	s.Almanac.Sales, s.Almanac.Sold = append(s.Almanac.Sales, ended...), s.Almanac.Sold || len(ended) > 0
}

// tapMeter has the almanac follow the meter until the result is called, once the fleet has been allowed a continuous product.
func (s *State) tapMeter() (end func()) {
	a := &s.Almanac
	if (s.Config.Widest().Continuous != 0 || a.Pages+len(a.Trace) > 0) && a.refuseIfFull() == nil {
		s.Meter.SetTap(&a.Trace)
	}
	return func() { s.Meter.SetTap(nil) }
}

func (a *Almanac) refuseIfFull() *Refusal {
	if a.Trace.Size() < fullTape {
		return nil
	}
	return refuse(Busy, "earlier samples are still being moved to the disk: try again")
}

func (a *Almanac) noteForgery(posted settlement.Span) {
	if a.Pages > 0 && !slices.Contains(a.Forged, posted) {
		a.Forged = append(a.Forged, posted)
	}
}

// Due returns about how many bytes the next page has, or zero if none is due.
func (a *Almanac) Due() (bytes int) {
	first, _ := a.Trace.Cut(largestPage)
	if first.Size() < pageOfTrace && len(a.Sales) < pageOfSales {
		return 0
	}
	return first.Size() + 128*len(a.Sales)
}

func (s *State) fileAlmanac(*FileAlmanac) {
	a := &s.Almanac
	if a.Due() == 0 {
		return
	}
	since := s.Time.Add(-2 * time.Hour)
	if a.Pages > 0 {
		since = min(a.FiledAt, s.Time).Add(-time.Minute) // the cluster's time may have gone back
	}
	page := almanacPage{Number: a.Pages + 1, Sales: a.Sales, Ties: s.Meter.TiesSince(since)}
	page.Trace, a.Trace = a.Trace.Cut(largestPage)
	a.Pages, a.FiledAt, a.Sales = page.Number, s.Time, nil
	text, _ := json.Marshal(page) // it is all of the state's JSON
	s.filing = Filing{page.keys(), text}
}

func (p *almanacPage) keys() []int64 {
	var sold, traced []settlement.Span
	for _, sale := range p.Sales {
		sold = append(sold, settlement.Span{From: sale.From, To: sale.To - 1})
	}
	for _, piece := range p.Trace {
		traced = append(traced, settlement.Span{From: piece.From, To: piece.To})
	}
	for _, tie := range p.Ties {
		traced = append(traced, settlement.Span{From: max(tie.Posted, tie.LastPosted().Add(-2*time.Hour)), To: tie.LastPosted()})
	}
	return append(hourKeys(salesKey, sold), hourKeys(traceKey, traced)...)
}

func hourKey(key int64, t unit.UTC) int64 {
	return key + 1 + int64(max(t, 0))/time.Hour.Milliseconds()
}

func hourKeys(key int64, spans []settlement.Span) (keys []int64) {
	for _, s := range spans {
		for hour := hourKey(key, s.From); hour <= hourKey(key, s.To); hour++ {
			if i, found := slices.BinarySearch(keys, hour); !found {
				keys = slices.Insert(keys, i, hour)
			}
			if len(keys) > maxPageKeys {
				return []int64{key}
			}
		}
	}
	return keys
}
