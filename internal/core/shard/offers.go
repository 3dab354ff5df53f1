package shard

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Money is divided by what homes offered, and not by what the planner gave them. Offers are tallied as floors are, but
// filed with figures of one width, so that one home's can be read without the others'. See journal/money.md.

const (
	// OffersMark begins a deposit of offers. It is that of a deposit with no tallies.
	OffersMark = talliesMark + "\x00"
	// offerMinutes takes the place of tallyMinutes.
	offerMinutes = 2 * tallyMinutes
)

// paidOffer returns the watts by which a home is paid just now. One that is responding offers no more than its share, which
// the planner chose. So it counts with what it offered before the dip, for as long as it offers anything.
func (s *Shard) paidOffer(position int) unit.Watts {
	c, offer := &s.contacts[position], s.ledger.Account(position).Offer
	if offer > 0 {
		offer = max(offer, c.offeredBefore)
	}
	return min(offer, cmp.Or(c.about.limit, s.roster.members[position].Rating)) // promise 8
}

func (s *Shard) appendOffersBefore(b []byte) []byte {
	watts := make([]int64, len(s.contacts))
	for i := range watts {
		watts[i] = int64(s.contacts[i].offeredBefore)
	}
	return wire.Bytes(b, packJoules(watts))
}

func (s *Shard) readOffersBefore(r *wire.Reader) {
	for position, watts := range (&tally{packed: r.Bytes()}).joules(len(s.contacts)) {
		s.contacts[position].offeredBefore = unit.Watts(watts)
	}
}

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
	o := Offer{Seconds: min(max(int64(t.to.Time-t.from.Time+500)/1000, 1), 3600)}
	var watts []int64
	for place, joules := range t.joules(MaxMembers) {
		watts = append(append(watts, make([]int64, place-len(watts))...), (joules+o.Seconds/2)/o.Seconds)
		o.Total, o.Width = o.Total+watts[place], max(o.Width, (bits.Len64(uint64(watts[place]))+7)/8)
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
func OfferMinute(t unit.UTC) int64 { return tallyMinute(t) - tallyMinutes + offerMinutes }

func (ts tallies) depositOffers() Deposit {
	b := Deposit{Data: []byte(OffersMark)}
	for _, t := range ts {
		o := t.offer()
		b.Data = wire.Bytes(wire.Uint(wire.Uint(wire.Uint(t.to.Append(t.from.Append(b.Data)), o.Seconds), o.Total), o.Width), o.Figures)
		b.index(OfferMinute(t.from.Time))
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

// BeginOffers returns a reader that has the offers which are not yet in the history.
func (s *Shard) BeginOffers(q OffersQuery) *OffersReader {
	t, members := s.timeline.AsOf(s.index), s.roster.members
	r := &OffersReader{Offers: Offers{Through: s.index, Enrolled: len(members)}, query: q, times: t.Map(q.Clocks)}
	r.findUnpaid(s)
	if place, enrolled := s.roster.positions.Find(q.Device); q.Device != 0 && enrolled {
		r.query.First, r.query.Count = place, 1
	}
	for i := r.query.First; i < min(r.query.First+r.query.Count, len(members)); i++ {
		r.Homes, r.Names = append(r.Homes, members[i].ID), append(r.Names, s.roster.labels[i].name)
	}
	if q.Count > 0 {
		r.Through = min(q.Through, s.index)
		return r
	}
	count := r.query.Count
	if q.Device == 0 {
		count = len(members)
	}
	for _, t := range slices.Concat(s.offers.ended, s.offers.running) {
		r.Recent = r.add(r.Recent, &t, t.offer(), count)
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

func (r *OffersReader) findUnpaid(s *Shard) {
	for i := range s.roster.members {
		if s.roster.members[i].DisownedIndex != 0 {
			r.disowned = append(r.disowned, i)
		}
	}
	r.forfeited = make([][]int, len(r.query.Forfeits))
	for i, f := range r.query.Forfeits {
		for _, id := range f.Homes {
			if place, enrolled := s.roster.positions.Find(id); enrolled {
				r.forfeited[i] = append(r.forfeited[i], place)
			}
		}
	}
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (r *OffersReader) Minutes() [][2]int64 {
	ranges := tallyRanges(r.times, timeline.Range{From: r.query.From.Add(-2 * time.Hour), To: r.query.To})
	for i, own := range ranges {
		ranges[i] = [2]int64{own[0] - tallyMinutes + offerMinutes, own[1] - tallyMinutes + offerMinutes}
	}
	return ranges
}

// Add adds a deposit's offers.
func (r *OffersReader) Add(deposit []byte) error {
	in := wire.NewReader(bytes.TrimPrefix(deposit, []byte(OffersMark)))
	for in.More() {
		t := tally{from: checkin.ReadMoment(&in), to: checkin.ReadMoment(&in)}
		r.Filed = r.add(r.Filed, &t, Offer{Seconds: int64(in.UpTo(3600)), Total: int64(in.Uint()), Width: int(in.UpTo(8)), Figures: in.Bytes()}, r.query.Count)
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
