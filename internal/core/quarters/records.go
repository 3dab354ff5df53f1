package quarters

import (
	"cmp"
	"maps"
	"slices"

	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/tally"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A RecordsQuery asks what a shard has of the quarter-hour that a true time lies in.
type RecordsQuery struct {
	At     unit.UTC
	Clocks timeline.Evidence
	// Only, unless empty, names the homes that are wanted, in order.
	Only []checkin.DeviceID
}

// A Leaf is what one shard has of a quarter-hour. A home that has moved may be in several.
type Leaf struct {
	timeline timeline.Timeline
	page     tally.Page
	homes    []listed
}

// A listed home has a tally in its leaf, or may have held a share.
type listed struct {
	tally.Home
	name string
}

// A RecordsReader gathers a leaf from a shard's state and history.
type RecordsReader struct {
	leaf    Leaf
	query   RecordsQuery
	times   *timeline.Map
	quarter *tally.Quarter
	held    []tally.Fit // by position
	tallied map[checkin.DeviceID]bool
}

// locator dates tallies. Nearly all of a quarter-hour's begin at one moment.
func locator(times *timeline.Map) tally.Locator {
	dates := make(map[checkin.Moment]timeline.Range)
	return func(m checkin.Moment) (from, to unit.UTC) {
		date, known := dates[m]
		if !known {
			date = times.Locate(m).Range
			dates[m] = date
		}
		return date.From, date.To
	}
}

// BeginRecords returns a reader that has what is not yet in the history.
func (b *Book) BeginRecords(q RecordsQuery, log *logbook.Book) *RecordsReader {
	q.At = plan.QuarterOf(q.At)
	r := &RecordsReader{leaf: Leaf{timeline: log.AsOf(log.Index)}, query: q, held: make([]tally.Fit, len(b.homes)), tallied: make(map[checkin.DeviceID]bool)}
	r.times = r.leaf.timeline.Map(q.Clocks)
	r.quarter = tally.NewQuarter(q.At, locator(r.times))
	_ = r.add(b.page.Data, append(slices.Clip(b.ended), b.running)) // it wrote them
	for _, lost := range log.LostOn(r.times) {
		if lost.From < q.At.Add(plan.Quarter) && lost.To > q.At { // nothing says which of the homes held a share
			for i := range b.homes {
				if b.homes[i].paid.until != 0 {
					r.held[i] = tally.Within
				}
			}
		}
	}
	return r
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (r *RecordsReader) Minutes() [][2]int64 {
	return keysOf(deposit.RecordMinutes, r.times, timeline.Range{From: r.query.At.Add(-tally.Tolerance), To: r.query.At.Add(plan.Quarter + tally.Tolerance)})
}

// Add adds what a deposit has of the quarter-hour.
func (r *RecordsReader) Add(data []byte) error {
	page, rolls, err := readRecords(data)
	return cmp.Or(err, r.add(page, rolls))
}

func readRecords(data []byte) (page []byte, rolls []roll, _ error) {
	in := open(data)
	page, rolls = in.Bytes(), wire.ReadList(&in, readRoll)
	return page, rolls, in.End()
}

func (r *RecordsReader) wants(id checkin.DeviceID) bool {
	_, named := slices.BinarySearch(r.query.Only, id)
	return named || len(r.query.Only) == 0
}

func (r *RecordsReader) add(page []byte, rolls []roll) error {
	for _, roll := range rolls {
		fit := r.quarter.Fit(roll.from, roll.length)
		for position := range r.held {
			if roll.has(position) {
				r.held[position] = max(r.held[position], fit)
			}
		}
	}
	return tally.ReadPage(page, func(id checkin.DeviceID, t checkin.Tally) {
		// Only the shard that it came from can date a mover's.
		if r.wants(id) && (r.quarter.Fit(t.From, t.Length) != tally.Outside || !r.times.Has(t.From.Era)) {
			r.leaf.page.Add(id, []checkin.Tally{t})
			r.tallied[id] = true
		}
	})
}

// End returns the leaf. A device that was never the fleet's is left out.
func (r *RecordsReader) End(members *roster.Roster) Leaf {
	for position, held := range r.held {
		if id := members.ID(position); (held != tally.Outside || r.tallied[id]) && r.wants(id) && !members.Disowned(position) {
			r.leaf.homes = append(r.leaf.homes, listed{tally.Home{ID: id, Rating: members.Rating(position), Held: held}, members.Name(position)})
		}
	}
	return r.leaf
}

// MarshalBinary encodes the leaf.
func (l Leaf) MarshalBinary() ([]byte, error) {
	b := wire.Bytes(l.timeline.AppendLearnt(l.timeline.Append(nil)), l.page.Data)
	return wire.List(b, l.homes, func(b []byte, h listed) []byte {
		return wire.Bytes(wire.Uint(wire.Uint(wire.Fixed(b, h.ID), h.Rating), h.Held), h.name)
	}), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (l *Leaf) UnmarshalBinary(data []byte) error {
	r := wire.NewReader(data)
	l.timeline.Read(&r)
	l.timeline.ReadLearnt(&r)
	l.page.Data = slices.Clone(r.Bytes())
	l.homes = wire.ReadList(&r, func(r *wire.Reader) listed {
		return listed{tally.Home{ID: checkin.DeviceID(r.Fixed()), Rating: unit.Watts(r.Uint()), Held: tally.Fit(r.UpTo(uint64(tally.Within)))}, string(r.Bytes())}
	})
	return r.End()
}

// A Record is a home's, with its name.
type Record struct {
	tally.Record
	Name string
}

// Records returns those of one shard, in order of device. The leaves must have all that other shards hold of its movers. A mover's
// record is in the shard where it held a share, or else where a tally was saved, so it has exactly one (promise 4).
func Records(q RecordsQuery, shard checkin.ShardID, leaves map[checkin.ShardID]Leaf) (records []Record, _ error) {
	order := slices.Sorted(maps.Keys(leaves))
	var others []timeline.Timeline
	for _, id := range order {
		if id != shard {
			others = append(others, leaves[id].timeline)
		}
	}
	own := leaves[shard]
	quarter := tally.NewQuarter(q.At, locator(new(own.timeline.Beside(others)).Map(q.Clocks)))
	homes := make(map[checkin.DeviceID]listed)
	for _, h := range own.homes {
		homes[h.ID] = h
	}
	for _, id := range order {
		if err := tally.ReadPage(leaves[id].page.Data, quarter.Add); err != nil {
			return nil, err
		}
		for _, h := range leaves[id].homes {
			if here, shared := homes[h.ID]; shared && cmp.Or(cmp.Compare(h.Held, here.Held), cmp.Compare(id, shard)) > 0 {
				delete(homes, h.ID)
			} else if shared {
				here.Rating = max(here.Rating, h.Rating)
				homes[h.ID] = here
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(homes)) {
		if record, found := quarter.Record(homes[id].Home); found {
			records = append(records, Record{record, homes[id].name})
		}
	}
	return records, nil
}
