package earnings

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Money is divided by what homes offered, and not by what the planner gave them. Offers are tallied as floors are, but
// filed with figures of one width, so that one home's can be read without the others'. See journal/money.md.

// An Offer is what a shard's homes offered in some time.
type Offer struct {
	From, To unit.UTC
	// A figure of 1 stands for a watt for so many Seconds.
	Seconds int64
	// Total sums the figures of all homes that are paid, and Barred those of the others.
	Total, Barred int64
	// Figures has Width bytes for each of some homes, in order of enrolment. It may leave out zeros at its end.
	Width   int
	Figures []byte
	// EarnedIn, unless zero, is the shard that these homes were in then. They sent their tallies only after they had moved.
	EarnedIn checkin.ShardID `cbor:",omitempty"`
}

// At returns the figure of the home at a place in Figures.
func (o *Offer) At(place int) (figure int64) {
	if (place+1)*o.Width > len(o.Figures) {
		return 0
	}
	for _, b := range o.Figures[place*o.Width : (place+1)*o.Width] {
		figure = figure<<8 | int64(b)
	}
	return figure
}

// Page returns the offer with the figures of only some homes.
func (o Offer) Page(first, count int) Offer {
	o.Figures = o.Figures[min(first*o.Width, len(o.Figures)):min((first+count)*o.Width, len(o.Figures))]
	return o
}

// offer returns a tally as each home's mean watts, with no times.
func (t *tally) offer() Offer {
	seconds := min(max(int64(t.to.Time-t.from.Time+500)/1000, 1), 3600)
	var watts []int64
	for place, joules := range t.joules(roster.MaxMembers) {
		watts = append(append(watts, make([]int64, place-len(watts))...), (joules+seconds/2)/seconds)
	}
	return OfferOf(watts, seconds)
}

// OfferOf returns the offer, with no times, in which each home had some watts for so many seconds.
func OfferOf(watts []int64, seconds int64) Offer {
	o := Offer{Seconds: seconds}
	for _, w := range watts {
		o.Total, o.Width = o.Total+w, max(o.Width, (bits.Len64(uint64(w))+7)/8)
	}
	o.Figures = make([]byte, 0, len(watts)*o.Width)
	for _, w := range watts {
		for i := o.Width - 1; i >= 0; i-- {
			o.Figures = append(o.Figures, byte(w>>(8*i)))
		}
	}
	return o
}

// OfferMinute returns the key in the archive's index of an offer that began at a time.
func OfferMinute(t unit.UTC) int64 {
	return tallyMinute(t) - deposit.TallyMinutes + deposit.OfferMinutes
}

func (ts tallies) depositOffers() deposit.Deposit {
	b := deposit.Deposit{Data: []byte(deposit.OffersMark)}
	for _, t := range ts {
		o := t.offer()
		b.Data = wire.Bytes(wire.Uint(wire.Uint(wire.Uint(t.to.Append(t.from.Append(b.Data)), o.Seconds), o.Total), o.Width), o.Figures)
		b.Index(OfferMinute(t.from.Time))
	}
	return b
}

// A Forfeit names homes that are paid nothing for a time.
type Forfeit struct {
	From, To unit.UTC
	Homes    []checkin.DeviceID
}

// An OffersQuery asks what was offered in a period. It gives the figures of one Device, or of Count homes from First on.
// With neither, it gives the figures of all homes, but only in the offers that are not yet filed.
type OffersQuery struct {
	From, To unit.UTC
	Clocks   timeline.Evidence
	Forfeits []Forfeit
	Device   checkin.DeviceID
	// Continuous asks for the weights by which a continuous product's money is divided.
	Continuous bool `cbor:",omitempty"`
	// Through goes with Count, and is that of an earlier answer. Only the offers that were filed by then are given.
	Through      uint64
	First, Count int
}

// Offers answer an OffersQuery.
type Offers struct {
	Through       uint64
	Enrolled      int
	Filed, Recent []Offer
	// Homes and Names are of those that were asked for.
	Homes []checkin.DeviceID
	Names []string
}

// An OffersReader gathers them from a shard's history.
type OffersReader struct {
	Offers
	query OffersQuery
	times *timeline.Map
	// disowned has the places of the homes that were never the fleet's, and forfeited those of each forfeit's.
	disowned  []int
	forfeited [][]int
}

// NewOffersReader returns a reader that has no offers yet.
func NewOffersReader(q OffersQuery, log *logbook.Book, members *roster.Roster) *OffersReader {
	t := log.AsOf(log.Index)
	r := &OffersReader{Offers: Offers{Through: log.Index, Enrolled: members.Len()}, query: q, times: t.Map(q.Clocks)}
	r.findUnpaid(members)
	if place, enrolled := members.Find(q.Device); q.Device != 0 && enrolled {
		r.query.First, r.query.Count = place, 1
	}
	for i := r.query.First; i < min(r.query.First+r.query.Count, members.Len()); i++ {
		r.Homes, r.Names = append(r.Homes, members.ID(i)), append(r.Names, members.Name(i))
	}
	if q.Count > 0 {
		r.Through = min(q.Through, log.Index)
	}
	return r
}

// Times returns what dates the offers.
func (r *OffersReader) Times() *timeline.Map { return r.times }

// AddRecent adds an offer that is not yet filed, given with all homes' figures. A query with a Count has had those already.
func (r *OffersReader) AddRecent(from, to checkin.Moment, all Offer) {
	count := r.query.Count
	if r.query.Device == 0 {
		count = r.Enrolled
	}
	r.Recent = r.add(r.Recent, &tally{from: from, to: to}, all, count)
}

// AddFiled adds an offer from the history, given with all homes' figures.
func (r *OffersReader) AddFiled(from, to checkin.Moment, all Offer) {
	r.Filed = r.add(r.Filed, &tally{from: from, to: to}, all, r.query.Count)
}

// BeginOffers returns a reader that has the offers which are not yet in the history.
func (l *Record) BeginOffers(q OffersQuery, log *logbook.Book, members *roster.Roster) *OffersReader {
	r := NewOffersReader(q, log, members)
	if q.Count > 0 {
		return r
	}
	for _, t := range slices.Concat(l.offers.ended, l.offers.running) {
		r.AddRecent(t.from, t.to, t.offer())
	}
	if n := len(r.Recent); n > 0 && q.To.Sub(r.Recent[n-1].To) < 2*HeldInterval {
		r.Recent[n-1].lastUntil(q.To) // the last look stands until the next
	}
	return r
}

func (o *Offer) lastUntil(t unit.UTC) {
	if more := t.Sub(o.To); more > 0 {
		o.To, o.Seconds = t, o.Seconds+int64(more.Round(time.Second)/time.Second)
	}
}

func (r *OffersReader) findUnpaid(members *roster.Roster) {
	for i := range members.Len() {
		if members.Disowned(i) {
			r.disowned = append(r.disowned, i)
		}
	}
	r.forfeited = make([][]int, len(r.query.Forfeits))
	for i, f := range r.query.Forfeits {
		for _, id := range f.Homes {
			if place, enrolled := members.Find(id); enrolled {
				r.forfeited[i] = append(r.forfeited[i], place)
			}
		}
	}
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (r *OffersReader) Minutes() [][2]int64 {
	ranges := tallyRanges(r.times, timeline.Range{From: r.query.From.Add(-2 * time.Hour), To: r.query.To})
	for i, own := range ranges {
		ranges[i] = [2]int64{own[0] - deposit.TallyMinutes + deposit.OfferMinutes, own[1] - deposit.TallyMinutes + deposit.OfferMinutes}
	}
	return ranges
}

// Add adds a deposit's offers.
func (r *OffersReader) Add(data []byte) error {
	in := wire.NewReader(bytes.TrimPrefix(data, []byte(deposit.OffersMark)))
	for in.More() {
		from, to := checkin.ReadMoment(&in), checkin.ReadMoment(&in)
		r.AddFiled(from, to, Offer{Seconds: int64(in.UpTo(3600)), Total: int64(in.Uint()), Width: int(in.UpTo(8)), Figures: in.Bytes()})
	}
	return in.End()
}

// add dates an offer and, if it is asked for, appends it with some homes' figures. Those of homes that are not paid are zero.
func (r *OffersReader) add(offers []Offer, t *tally, all Offer, count int) []Offer {
	if all.From, all.To = t.dates(r.times); all.To <= r.query.From || all.From >= r.query.To {
		return offers
	}
	unpaid := slices.Clone(r.disowned)
	for i, f := range r.query.Forfeits {
		if middle := (all.From + all.To) / 2; f.From <= middle && middle < f.To {
			unpaid = append(unpaid, r.forfeited[i]...)
		}
	}
	slices.Sort(unpaid)
	o := all.Page(r.query.First, count)
	o.Figures = slices.Clone(o.Figures)
	for _, place := range slices.Compact(unpaid) {
		if o.Total, o.Barred = o.Total-all.At(place), o.Barred+all.At(place); place >= r.query.First {
			clear(o.Page(place-r.query.First, 1).Figures)
		}
	}
	return append(offers, o)
}
