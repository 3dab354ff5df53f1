package quarters

import (
	"bytes"
	"slices"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/earnings"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A month of a full shard's tallies is 2.6 GB, which is too much to read for one home's earnings. So each tally's weight is worked
// out as it is saved, and filed as offers are: two bytes for each home in each quarter-hour, with their total.

const (
	// Awaited is how long after a quarter-hour begins its tallies have all come from homes that are in reach.
	Awaited = plan.Quarter + checkin.MaxTallyEvery + 5*time.Minute
	// With over mostSlots open, as when homes send a day again, the older half is deposited at once.
	mostSlots = 64
	// early allows for the error in a home's idea of the cluster's time.
	early = 5 * time.Second
	// forgivenPercent of its share is an error that costs a home nothing. A sound battery's lag makes about half of that.
	forgivenPercent = 5
)

// Weight returns what a tally counts for in the division of money: what the home offered, times the part that it delivered of what
// it owed. One that was given no share owed nothing, and counts in full.
func Weight(t *checkin.Tally, rating unit.Watts) unit.Watts {
	offered, owed := min(t.Offered, rating*unit.Watts(t.Length/time.Second)/unit.Watts(plan.Quarter/time.Second)), t.OwedUp+t.OwedDown
	forgiven := t.Held.Percent(forgivenPercent)
	if owed <= forgiven { // too little was asked to tell
		return offered
	}
	forgiven = min(forgiven, owed/2)
	return offered * min(max(owed-t.Error, 0), owed-forgiven) / (owed - forgiven)
}

// A slot has the weights of one quarter-hour of one era that have not been deposited.
type slot struct {
	from checkin.Moment
	// opened is the shard's age at its first.
	opened time.Duration
	// entries are pairs of a position and some watts. A home may have several.
	entries []byte
}

func (b *Book) weigh(from Home, t *checkin.Tally, log *logbook.Book) {
	begin, own := b.setbacks.steady(t.From, log), &b.homes[from.Position].paid
	fresh := own.take(begin, min(begin.Add(t.Length), b.setbacks.steady(log.Moment(), log).Add(early)))
	if fresh <= 0 {
		return
	}
	watts := Weight(t, own.meanBound(begin, t.Length, from.Most)) * unit.Watts(fresh.Milliseconds()) / unit.Watts(t.Length.Milliseconds())
	if watts == 0 {
		return
	}
	quarter := checkin.Moment{Time: plan.QuarterOf(t.From.Time)}
	if shard := own.shardAt(begin.Add(t.Length / 2)); shard != 0 { // its ends are rounded to seconds
		quarter.Era = elsewhere + checkin.Era(shard)
	} else if log.Has(t.From.Era) { // any other is dated by the wall clock
		quarter.Era = t.From.Era
	}
	i := slices.IndexFunc(b.slots, func(s slot) bool { return s.from == quarter })
	if i < 0 {
		i, b.slots = len(b.slots), append(b.slots, slot{from: quarter, opened: log.Age})
	}
	b.slots[i].entries = wire.Uint(wire.Uint(b.slots[i].entries, from.Position), watts)
}

// offerOf adds up a slot's entries.
func offerOf(entries []byte) earnings.Offer {
	var watts []int64
	for r := wire.NewReader(entries); r.More(); {
		position := int(r.UpTo(roster.MaxMembers))
		watts = append(watts, make([]int64, max(position+1-len(watts), 0))...)
		watts[position] += int64(r.UpTo(uint64(checkin.MaxWatts)))
	}
	return earnings.OfferOf(watts, int64(plan.Quarter/time.Second))
}

// depositWeights files each slot that is due as an offer, or as its entries if those are shorter, as they are for a few late homes.
func (b *Book) depositWeights(age time.Duration) (d deposit.Deposit) {
	due := 0
	if len(b.slots) > mostSlots {
		due = len(b.slots) - mostSlots/2
	}
	for due < len(b.slots) && age-b.slots[due].opened >= Awaited {
		due++
	}
	if due == 0 {
		return d
	}
	d.Data = []byte(deposit.TalliesMark)
	for _, s := range b.slots[:due] {
		o := offerOf(s.entries)
		if len(s.entries) < len(o.Figures) {
			o.Width, o.Figures = 0, s.entries
		}
		d.Data = wire.Bytes(wire.Uint(wire.Uint(s.from.Append(d.Data), o.Total), o.Width), o.Figures)
		d.Index(quarterKey(deposit.WeightMinutes, s.from.Time))
	}
	b.slots = slices.Delete(b.slots, 0, due)
	return d
}

func appendSlot(b []byte, s slot) []byte {
	return wire.Bytes(wire.Int(s.from.Append(b), s.opened), s.entries)
}

func readSlot(r *wire.Reader) slot {
	return slot{checkin.ReadMoment(r), time.Duration(r.Int()), bytes.Clone(r.Bytes())}
}

// A WeightsReader gathers weights as offers.
type WeightsReader struct {
	*earnings.OffersReader
	asked timeline.Range
}

// BeginWeights returns a reader that has the weights which are not yet in the history.
func (b *Book) BeginWeights(q earnings.OffersQuery, log *logbook.Book, members *roster.Roster) *WeightsReader {
	r := &WeightsReader{earnings.NewOffersReader(q, log, members), timeline.Range{From: q.From, To: q.To}}
	for _, s := range b.slots {
		if q.Count == 0 {
			o := offerOf(s.entries)
			o.EarnedIn = earnedIn(s.from.Era)
			r.AddRecent(s.from, endOf(s.from), o)
		}
	}
	return r
}

func endOf(quarter checkin.Moment) checkin.Moment {
	return checkin.Moment{Era: quarter.Era, Time: quarter.Time.Add(plan.Quarter)}
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (r *WeightsReader) Minutes() [][2]int64 {
	return keysOf(deposit.WeightMinutes, r.Times(), r.asked)
}

// Add adds a deposit's weights.
func (r *WeightsReader) Add(data []byte) error {
	in := open(data)
	for in.More() {
		from := checkin.ReadMoment(&in)
		o := earnings.Offer{Seconds: int64(plan.Quarter / time.Second), Total: int64(in.Uint()), Width: int(in.UpTo(8)), Figures: in.Bytes()}
		if o.Width == 0 {
			o = offerOf(o.Figures)
		}
		o.EarnedIn = earnedIn(from.Era)
		r.AddFiled(from, endOf(from), o)
	}
	return in.End()
}

func open(data []byte) wire.Reader {
	return wire.NewReader(bytes.TrimPrefix(data, []byte(deposit.TalliesMark)))
}

// keysOf returns the ranges of keys under which all of one kind is filed that may be of some true times.
func keysOf(kind int64, times *timeline.Map, asked timeline.Range) (keys [][2]int64) {
	for _, told := range times.Told(asked, plan.Quarter) {
		keys = append(keys, [2]int64{quarterKey(kind, told.From), quarterKey(kind, told.To)})
	}
	return keys
}
