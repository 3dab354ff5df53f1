package sales

import (
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// MaxDeclared bounds the declarations: a year of half hours, and a little more.
const MaxDeclared = 20_000

// A Ledger has a row for each sale. A row is never changed: a later entry ends it, and appends what takes its place.
// Rows name their entries and not their times, since a clock that dated an entry may prove to have been wrong.
type Ledger struct {
	Entries []Entry `json:",omitempty"`
	// Kinds are the rows' sales, each once, with no watts and no price. Ended rows have only the first Fixed of them.
	Kinds []Sale `json:",omitempty"`
	Fixed int    `json:",omitempty"`
	// Open are the rows of the present schedule, and Ended all the others.
	Open, Ended Rows `json:",omitempty"`
	// Declared are the authority's word on some true times. Each overrides the rows, and the declarations before it.
	Declared []Stretch `json:",omitempty"`
}

// An Entry is one setting of the schedule, with the standing contract's own terms.
type Entry struct {
	checkin.Moment
	Product        contract.Product `json:",omitzero"`
	Lease, Sustain time.Duration
}

// A Row is a sale. It counts from the entry Made until the entry Ended.
type Row struct {
	// Period is a block's, within which the row takes the place of the standing one. That has the zero Period.
	contract.Period
	Kind        int
	Watts       unit.Watts
	Price       contract.Price
	Made, Ended int
}

// open is the Ended of a row that no entry has ended.
const open = math.MaxInt32

func (r *Row) standing() bool { return r.To == 0 }

func (l *Ledger) saleOf(r *Row) Sale {
	sale := l.Kinds[r.Kind]
	sale.Watts, sale.Price = r.Watts, r.Price
	return sale
}

// Rows are stored in a few bytes each, since a fleet that bids by the hour adds a row for each region and hour.
type Rows []Row

// MarshalText writes the rows in base64.
func (rows Rows) MarshalText() ([]byte, error) {
	return wire.Text(wire.List(nil, rows, func(b []byte, r Row) []byte {
		b = wire.Bytes(wire.Int(wire.Int(wire.Int(b, r.From), r.To-r.From), r.Watts), string(r.Price))
		return wire.Int(wire.Int(wire.Int(b, r.Kind), r.Made), r.Ended)
	})), nil
}

// UnmarshalText reads what MarshalText wrote.
func (rows *Rows) UnmarshalText(text []byte) error {
	return wire.ReadText(text, func(r *wire.Reader) {
		*rows = wire.ReadList(r, func(r *wire.Reader) (row Row) {
			row.From = unit.UTC(r.Int())
			row.To, row.Watts, row.Price = row.From+unit.UTC(r.Int()), unit.Watts(r.Int()), contract.Price(r.Bytes())
			row.Kind, row.Made, row.Ended = int(r.Int()), int(r.Int()), int(r.Int())
			return row
		})
	})
}

// A Block is a contract that is sold for a period, in place of the standing one.
type Block struct {
	contract.Period
	contract.Contract
}

// Set records a schedule, if it differs from the last. A stand-down changes nothing that is sold.
// It reports whether anything else is sold from that moment on, or under another lease or sustain time.
func (l *Ledger) Set(schedule contract.Schedule, at checkin.Moment, latest unit.UTC) (changed bool) {
	schedule = schedule.AsSold()
	blocks := make([]Block, len(schedule.Blocks))
	for i, b := range schedule.Blocks {
		blocks[i] = Block{b.Period(), schedule.At(b.From)}
	}
	return l.Record(schedule.Standing, blocks, at, latest)
}

// Record is Set, for blocks that have been laid over the standing contract. One that is dropped before it has begun,
// even by the time latest, leaves no row.
func (l *Ledger) Record(standing contract.Contract, blocks []Block, at checkin.Moment, latest unit.UTC) (changed bool) {
	next, wanted := len(l.Entries), linesOf(standing, blocks)
	fresh := make(map[line]bool, len(wanted))
	for _, w := range wanted {
		fresh[w] = true
	}
	var kept, ended []madeLine
	for i := range l.Open {
		r := &l.Open[i]
		if was := (line{r.Period, l.saleOf(r)}); fresh[was] {
			kept, fresh[was] = append(kept, madeLine{was, r.Made}), false
			continue
		} else if r.standing() || r.From <= latest {
			ended = append(ended, madeLine{was, r.Made})
		}
		changed = changed || r.standing() || r.To > at.Time
	}
	dropped := len(kept) < len(l.Open)
	for _, w := range wanted {
		if fresh[w] {
			kept, changed = append(kept, madeLine{w, next}), true
		}
	}
	if changed = changed || next == 0 || l.Entries[next-1].Lease != standing.Lease || l.Entries[next-1].Sustain != standing.Sustain; changed || dropped {
		l.Entries, l.Kinds = append(l.Entries, Entry{at, standing.Product, standing.Lease, standing.Sustain}), l.Kinds[:l.Fixed:l.Fixed]
		l.Ended = l.appendRows(l.Ended, ended, next)
		l.Fixed = len(l.Kinds)
		l.Open = l.appendRows(nil, kept, open)
	}
	return changed
}

// A line is what a row sells, and a madeLine has its entry too.
type (
	line struct {
		period contract.Period
		sale   Sale
	}
	madeLine struct {
		line
		made int
	}
)

// linesOf returns a line for each standing sale, and for each of a block's that differs from that.
func linesOf(standing contract.Contract, blocks []Block) (lines []line) {
	stands := make(map[Sale]bool)
	for _, sale := range Of(standing) {
		lines, stands[sale] = append(lines, line{sale: sale}), true
	}
	for _, b := range blocks {
		for _, sale := range Of(b.Contract) {
			if !stands[sale] {
				lines = append(lines, line{b.Period, sale})
			}
		}
	}
	return lines
}

// appendRows appends the rows of some lines, and adds the kinds that are new.
func (l *Ledger) appendRows(rows Rows, lines []madeLine, ended int) Rows {
	kinds := make(map[Sale]int, len(l.Kinds))
	for i, kind := range l.Kinds {
		kinds[kind] = i
	}
	for _, line := range lines {
		kind := line.sale
		kind.Watts, kind.Price = 0, ""
		if _, known := kinds[kind]; !known {
			kinds[kind], l.Kinds = len(l.Kinds), append(l.Kinds, kind)
		}
		rows = append(rows, Row{line.period, kinds[kind], line.sale.Watts, line.sale.Price, line.made, ended})
	}
	return rows
}

// Adopt records a schedule from outside the log, whose contract has been due since a moment. When it was set is
// not known, so a block that is new to the ledger counts from its own start.
func (l *Ledger) Adopt(schedule contract.Schedule, since checkin.Moment, now unit.UTC) {
	next := len(l.Entries)
	if next > 0 {
		since.Time = max(since.Time, l.Entries[next-1].Time)
	}
	l.Set(schedule, since, max(since.Time, now))
	for i := range l.Open {
		if r := &l.Open[i]; r.Made == next && !r.standing() {
			r.Made = max(0, next-1)
		}
	}
}

// Declare adds a declaration, and drops those that it covers up to a time, unless they say something that it leaves out. It reports whether there was room.
func (l *Ledger) Declare(d Stretch, coversTo unit.UTC) bool {
	kept := slices.DeleteFunc(slices.Clone(l.Declared), func(old Stretch) bool {
		if old.From < d.From || coversTo < old.To || old.ByRegion() && !d.ByRegion() && slices.ContainsFunc(old.Sales, Sale.priced) {
			return false
		}
		return !(&Stretch{Sales: slices.Clone(d.Sales)}).keep(old)
	})
	if len(kept) < MaxDeclared {
		l.Declared = append(kept, d)
	}
	return len(kept) < MaxDeclared
}

// BookedBefore reports whether a block that holds t was booked before a time, even if it has been dropped since.
func (l *Ledger) BookedBefore(t, before unit.UTC) bool {
	booked := func(r Row) bool { return r.From <= t && t < r.To && l.Entries[r.Made].Time < before }
	return slices.ContainsFunc(l.Open, booked) || slices.ContainsFunc(l.Ended, booked)
}
