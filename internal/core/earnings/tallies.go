package earnings

import (
	"iter"
	"math"
	"slices"
	"time"

	"prearm/internal/core/deposit"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A shard's state has only the running hour's tallies. Earlier ones are deposits in its history.

const (
	// An hour's tallies are joined while they take over hourBytes, until there is one for each sale, or maxSales.
	hourBytes, maxSales = 8 << 10, 16
	// maxUnfiledBytes bounds those that wait for an entry with no reports.
	maxUnfiledBytes = 32 << 20
	// tallyBytes is about what one takes beside its figures.
	tallyBytes = 24
)

// A seam says what divides a tally from the one before. Pay is the likelier to differ across it, the higher it is.
type seam uint8

const (
	lookSeam    seam = iota
	quarterSeam      // an hour begins in some time zone
	saleSeam         // another sale begins, or another era
	hourSeam         // an hour of the market begins
)

// A tally is how many watt-seconds each home was seen to hold in some time.
type tally struct {
	from, to checkin.Moment
	seam     seam
	// undated says that it was kept by the month alone, so no clock corrects its times.
	undated bool
	packed  []byte
}

// Pack writes each figure, but a run of zeros as a zero and its length.
func Pack(joules []int64) (b []byte) {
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
func (t *tally) joules(homes int) iter.Seq2[int, int64] { return Unpack(t.packed, homes) }

// Unpack yields those of so many figures that are not zero, each after its position.
func Unpack(packed []byte, homes int) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		for i, r := 0, wire.NewReader(packed); r.More() && !r.Failed() && i < homes; i++ {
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

// within joins neighbours until they take no more than some bytes. It leaves up to maxSales sales apart, whatever they take.
func (ts tallies) within(bytes, homes int) tallies {
	for len(ts) > 1 && ts.size() > bytes {
		i := ts.idlestSeam()
		if ts[i].seam >= saleSeam && len(ts) <= maxSales {
			break
		}
		ts = ts.joinedAt(i, homes)
	}
	return ts
}

func (ts tallies) size() (bytes int) {
	for i := range ts {
		bytes += tallyBytes + len(ts[i].packed)
	}
	return bytes
}

// idlestSeam returns the tally that pay is least likely to need apart from the one before.
func (ts tallies) idlestSeam() (best int) {
	lowest, shortest := hourSeam, time.Duration(math.MaxInt64)
	for i := 1; i < len(ts); i++ {
		if length := ts[i].to.Time.Sub(ts[i-1].from.Time).Abs(); ts[i].seam < lowest || ts[i].seam == lowest && length <= shortest {
			best, lowest, shortest = i, ts[i].seam, length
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
	joined.to, joined.packed = ts[i].to, Pack(sum)
	return slices.Delete(ts, i, i+1)
}

func appendTally(b []byte, t tally) []byte {
	return wire.Bytes(wire.Flags(wire.Uint(t.to.Append(t.from.Append(b)), t.seam), t.undated), t.packed)
}

func readTally(r *wire.Reader) tally {
	t := tally{from: checkin.ReadMoment(r), to: checkin.ReadMoment(r), seam: seam(r.UpTo(uint64(hourSeam)))}
	r.Flags(&t.undated)
	t.packed = append([]byte(nil), r.Bytes()...)
	return t
}

func tallyMinute(t unit.UTC) int64 { return deposit.TallyMinutes + deposit.Minute(t)/60*60 }

func (ts tallies) deposit() deposit.Deposit {
	b := deposit.Deposit{Data: wire.List([]byte(deposit.TalliesMark), ts, appendTally)}
	for _, t := range ts {
		b.Index(tallyMinute(t.from.Time))
	}
	return b
}
