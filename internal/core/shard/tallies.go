package shard

import (
	"iter"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

const (
	// keptMonths is how many months are kept, besides the one that is running.
	keptMonths = 13
	// Beyond either of these bounds, neighbouring tallies are joined.
	maxTallies, maxTallyBytes = 1 << 14, 16 << 20
)

// A seam says what divides a tally from the one before. Pay is the likelier to differ across it, the higher it is.
type seam uint8

const (
	lookSeam    seam = iota
	quarterSeam      // an hour begins in some time zone
	saleSeam         // an hour of the market begins, or another sale, or another era
	monthSeam
)

// A tally is how many watt-seconds each home was seen to hold in some time.
type tally struct {
	from, to checkin.Moment
	month    Month
	seam     seam
	// undated says that it was kept by the month alone, so no clock corrects its times.
	undated bool
	// reports counts those that were saved meanwhile.
	reports uint64
	packed  []byte
}

// packJoules writes each figure, but a run of zeros as a zero and its length.
func packJoules(joules []int64) (b []byte) {
	zeros := 0
	for _, j := range joules {
		if j == 0 {
			zeros++
			continue
		}
		if zeros > 0 {
			b, zeros = wire.Uint(append(b, 0), zeros), 0
		}
		b = wire.Uint(b, j)
	}
	return slices.Clone(b)
}

// joules returns the figures that are not zero, by position in a roster of so many homes.
func (t *tally) joules(homes int) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		for i, r := 0, wire.NewReader(t.packed); r.More() && !r.Failed() && i < homes; i++ {
			if j := int64(r.Uint()); j == 0 {
				i += int(r.UpTo(uint64(homes))) - 1
			} else if !yield(i, j) {
				return
			}
		}
	}
}

// tallies are in the order of the log, which a wrong clock may not have kept to.
type tallies []tally

// with adds the latest, within the bounds.
func (ts tallies) with(next tally, homes int) tallies {
	if len(ts) > 0 && ts[len(ts)-1].month != next.month {
		next.seam, ts = monthSeam, ts.withRoomFor(next.month)
	}
	for ts = append(ts, next); len(ts) > maxTallies || ts.size() > maxTallyBytes; {
		i := ts.idlestSeam()
		if i == 0 {
			break
		}
		ts = ts.joinedAt(i, homes)
	}
	return ts
}

// withRoomFor drops a month by their count and not by its age, so a clock that leaps erases no more than one.
func (ts tallies) withRoomFor(running Month) tallies {
	past := map[Month]bool{}
	for _, t := range slices.Backward(ts) {
		if t.month != running && len(past) < keptMonths {
			past[t.month] = true
		}
	}
	return slices.DeleteFunc(ts, func(t tally) bool { return t.month != running && !past[t.month] })
}

func (ts tallies) size() (bytes int) {
	for i := range ts {
		bytes += len(ts[i].packed)
	}
	return bytes
}

// idlestSeam returns the tally that pay is least likely to need apart from the one before, or zero if each begins a month.
// Hours are paid alike unless they have a dip, which shows as reports. Old months have been paid already.
func (ts tallies) idlestSeam() (best int) {
	least, months := math.Inf(1), 0
	for i := len(ts) - 1; i > 0; i-- {
		if ts[i].seam == monthSeam {
			months++
			continue
		}
		reports := ts[i-1].reports + ts[i].reports + ts[min(i+1, len(ts)-1)].reports
		length := max(ts[i].to.Time-ts[i-1].from.Time, ts[i-1].to.Time-ts[i].from.Time)
		worth := math.Ldexp(float64(length)*float64(1+reports), 64*int(ts[i].seam)-max(months-1, 0))
		if worth <= least {
			best, least = i, worth
		}
	}
	return best
}

func (ts tallies) joinedAt(i, homes int) tallies {
	sum, joined := make([]int64, homes), &ts[i-1]
	for _, t := range ts[i-1 : i+1] {
		for position, j := range t.joules(homes) {
			sum[position] += j
		}
	}
	joined.to, joined.reports, joined.packed = ts[i].to, joined.reports+ts[i].reports, packJoules(sum)
	return slices.Delete(ts, i, i+1)
}

func (t *tally) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(t.to.Append(t.from.Append(b)), t.month), t.seam)
	return wire.Bytes(wire.Uint(wire.Flags(b, t.undated), t.reports), t.packed)
}

func readTally(r *wire.Reader) tally {
	t := tally{from: checkin.ReadMoment(r), to: checkin.ReadMoment(r), month: Month(r.Uint()), seam: seam(r.UpTo(uint64(monthSeam)))}
	r.Flags(&t.undated)
	t.reports, t.packed = r.Uint(), append([]byte(nil), r.Bytes()...)
	return t
}
