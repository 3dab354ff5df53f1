package quarters

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/earnings"
	"prearm/internal/core/ledger"
	"prearm/internal/core/logbook"
	"prearm/internal/core/measured"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	noon    unit.UTC   = 1_800_000_000_000 // a quarter-hour begins
	rating  unit.Watts = 5000
	quarter            = plan.Quarter
)

// A rig is a shard that has only its books. Its nodes have one clock each, whose readings are the true time since noon.
type rig struct {
	testing.TB
	book    Book
	log     logbook.Book
	ledger  ledger.Ledger
	members roster.Roster
	archive []deposit.Deposit
	shares  []unit.Watts
	// now is the true time since noon, and ahead how far the cluster's is from that.
	now, ahead time.Duration
	leader     uint64
	// heard are the other nodes' clocks, if the leader reads them.
	heard []uint64
}

// newRig returns one whose homes have spoken of the product a minute before noon.
func newRig(t testing.TB, leader uint64, homes ...checkin.DeviceID) *rig {
	r := &rig{TB: t, now: -time.Minute, leader: leader, shares: make([]unit.Watts, len(homes))}
	r.entry(time.Second)
	for i, id := range homes {
		r.members.Add(roster.Member{Applicant: roster.Applicant{ID: id, Name: fmt.Sprint("home-", int(id)), Rating: rating}})
		r.take(i, checkin.Request{Continuous: checkin.ContinuousState{Product: plan.FCRN}})
	}
	return r
}

// entry passes the book through a snapshot now and then, so that every test is of that too.
func (r *rig) entry(after time.Duration) {
	r.now += after
	stamp, before := ledger.Stamp{Term: r.leader, Leader: ledger.Reading{Clock: r.leader, At: unit.Instant(time.Hour + r.now)}}, r.ledger.Now
	for _, clock := range r.heard {
		stamp.Heard = append(stamp.Heard, ledger.Reading{Clock: clock, At: stamp.Leader.At})
	}
	r.ledger.Advance(stamp)
	elapsed := r.log.Advance(r.log.Index+1, stamp, noon.Add(r.now+r.ahead), &before, &r.ledger.Now)
	var floor unit.Watts
	for _, share := range r.shares {
		floor += share
	}
	r.book.Advance(&r.log, elapsed, r.ledger.Now.Fast.Sub(before.Fast), floor, func(position int) unit.Watts { return r.shares[position] })
	if d := r.book.TakeDeposit(r.log.Age); d.Data != nil {
		r.archive = append(r.archive, d)
	}
	if r.log.Index%7 == 0 {
		keep := func(b []byte) []byte { return b }
		snapshot := r.book.Stream(nil, keep)
		from := piecewise.Of(snapshot)
		if r.book.Read(from, r.members.Len()); from.End() != nil || !bytes.Equal(r.book.Stream(nil, keep), snapshot) {
			r.Fatal("the snapshot was not read as it was written")
		}
	}
}

func (r *rig) runUntil(since time.Duration) {
	for r.now < since {
		r.entry(time.Second)
	}
}

func (r *rig) take(position int, q checkin.Request) bool {
	return r.book.Take(Home{ID: r.members.ID(position), Position: position, Rating: rating, Most: rating, Proved: true}, &q, &r.log)
}

func (r *rig) hold(position int, share unit.Watts) {
	r.shares[position] = share
	r.book.NoteShare(position, share, &r.log)
}

// tally returns one of the present era, that began at a true time.
func (r *rig) tally(number uint32, since, length time.Duration, offered unit.Watts) checkin.Tally {
	return checkin.Tally{Number: number, From: checkin.Moment{Era: r.log.Era(), Time: noon.Add(since + r.ahead)}, Length: length, Means: checkin.Means{Offered: offered}}
}

func (r *rig) send(position int, tallies ...checkin.Tally) {
	r.Helper()
	if !r.take(position, checkin.Request{Tallies: tallies}) {
		r.Fatal("the tallies were not saved")
	}
}

// metered is what a live meter has read of the nodes' clocks.
func metered() (e timeline.Evidence) {
	for clock := range uint64(3) {
		zero := noon.Add(-time.Hour)
		e.Ties = append(e.Ties, timeline.Tie{Clock: clock + 1, To: 100 * 3600_000, Zero: timeline.Range{From: zero - 20, To: zero + 20}})
	}
	return e
}

func (r *rig) feed(g interface {
	Minutes() [][2]int64
	Add([]byte) error
},
) {
	for _, d := range r.archive {
		asked := func(key int64) bool {
			return slices.ContainsFunc(g.Minutes(), func(keys [2]int64) bool { return keys[0] <= key && key <= keys[1] })
		}
		if slices.ContainsFunc(d.Minutes, asked) {
			if err := g.Add(d.Data); err != nil {
				r.Fatal(err)
			}
		}
	}
}

// records returns the first shard's of a quarter-hour, each as its name, status and offer.
func records(since time.Duration, own checkin.ShardID, shards map[checkin.ShardID]*rig) string {
	q, leaves := RecordsQuery{At: noon.Add(since), Clocks: metered()}, map[checkin.ShardID]Leaf{}
	for id, r := range shards {
		reader := r.book.BeginRecords(q, &r.log)
		r.feed(reader)
		sent, _ := reader.End(&r.members).MarshalBinary()
		var leaf Leaf
		if err := leaf.UnmarshalBinary(sent); err != nil {
			r.Fatal(err)
		}
		leaves[id] = leaf
	}
	all, err := Records(q, own, leaves)
	var shown []string
	for _, record := range all {
		shown = append(shown, fmt.Sprint(record.Name, " ", record.Status, " ", int64(record.Offered)))
	}
	if err != nil {
		return err.Error()
	}
	return strings.Join(shown, ", ")
}

func (r *rig) wantRecords(since time.Duration, want string) {
	r.Helper()
	if got := records(since, 1, map[checkin.ShardID]*rig{1: r}); got != want {
		r.Errorf("at %v the records of %v are %q, and not %q", r.now, since, got, want)
	}
}

// weights returns each home's in a true quarter-hour.
func (r *rig) weights(since time.Duration) []int64 {
	sums := make([]int64, r.members.Len())
	for place := range sums {
		reader := r.book.BeginWeights(earnings.OffersQuery{From: noon.Add(since), To: noon.Add(since + quarter), Clocks: metered(), Device: r.members.ID(place)}, &r.log, &r.members)
		r.feed(reader)
		for _, o := range slices.Concat(reader.Filed, reader.Recent) {
			sums[place] += o.At(0)
		}
	}
	return sums
}

func (r *rig) wantWeights(since time.Duration, want ...int64) {
	r.Helper()
	if got := r.weights(since); !slices.Equal(got, want) {
		r.Errorf("at %v the weights of %v are %v, and not %v", r.now, since, got, want)
	}
}

func TestAQuarterHourHasTheSameRecordsAndWeightsBeforeAndAfterItIsArchived(t *testing.T) {
	r := newRig(t, 1, 1, 2, 3, 4)
	r.hold(0, 1000)
	r.hold(1, 1000)
	r.runUntil(quarter + time.Minute)
	r.shares[1] = 0
	whole := r.tally(1, 0, quarter, 3000)
	r.send(0, whole)
	r.send(0, whole) // the reply was lost
	r.send(2, r.tally(1, 0, 5*time.Minute, 1000), r.tally(2, 10*time.Minute, 5*time.Minute, 900))
	for _, until := range []time.Duration{0, 2 * quarter, 7 * quarter} {
		r.runUntil(until)
		r.wantRecords(0, "home-1 reported 3000, home-2 missing 0, home-3 reported 1900")
		r.wantWeights(0, 3000, 0, 1900, 0)
	}
	r.wantRecords(2*quarter, "home-1 missing 0")
	if len(r.book.slots)+len(r.book.page.Data) > 0 {
		t.Error("the state still has them")
	}

	r.send(1, r.tally(1, 0, quarter, 2000))
	for _, until := range []time.Duration{0, 14 * quarter} {
		r.runUntil(until)
		r.wantRecords(0, "home-1 reported 3000, home-2 reported 2000, home-3 reported 1900")
		r.wantWeights(0, 3000, 2000, 1900, 0)
	}
}

func TestABookThatNoHomeSpeaksToStaysEmpty(t *testing.T) {
	r := newRig(t, 1)
	r.members.Add(roster.Member{Applicant: roster.Applicant{ID: 1, Rating: rating}})
	r.take(0, checkin.Request{Offer: rating})
	if r.runUntil(2 * quarter); len(r.book.Stream(nil, nil)) != 1 || r.archive != nil {
		t.Errorf("it has %+v, and has deposited %v", r.book, r.archive)
	}
}

func TestALiarIsPaidForNoMoreThanItsRatingAndAForgerSavesNothing(t *testing.T) {
	r := newRig(t, 1, 1, 2, 3)
	r.runUntil(quarter)
	saved := 0
	for n := range uint32(400) {
		if r.take(0, checkin.Request{Tallies: []checkin.Tally{r.tally(n, 0, quarter, 100*rating)}}) {
			saved++
		}
	}
	r.send(1, r.tally(1, -2*quarter, quarter, rating), r.tally(2, 3*quarter, quarter, rating)) // before it ever spoke, and still to come
	if r.book.Take(Home{ID: 3, Position: 2, Rating: rating}, &checkin.Request{Tallies: []checkin.Tally{r.tally(1, 0, quarter, rating)}}, &r.log) || saved != 320 {
		t.Errorf("a forgery was saved, or %d of the liar's were", saved)
	}
	r.wantRecords(0, "home-1 reported 5000")
	r.wantWeights(0, 5000, 0, 0)
	r.wantWeights(-2*quarter, 0, 0, 0)
	r.wantWeights(3*quarter, 0, 0, 0)
	if r.book.RenewQuotas(); !r.take(0, checkin.Request{Tallies: []checkin.Tally{r.tally(1, 0, quarter, 1)}}) {
		t.Error("its quota was not renewed")
	}
}

func TestAHomeIsPaidForThePartThatItDelivered(t *testing.T) {
	for name, c := range map[string]struct {
		means checkin.Means
		want  unit.Watts
	}{
		"no share":       {checkin.Means{}, 3000},
		"a sound lag":    {checkin.Means{Held: 2000, OwedUp: 400, OwedDown: 300, Error: 60}, 3000},
		"about half":     {checkin.Means{Held: 2000, OwedUp: 400, OwedDown: 300, Error: 400}, 1500},
		"nothing":        {checkin.Means{Held: 2000, OwedUp: 400, OwedDown: 300, Error: 700}, 0},
		"the wrong way":  {checkin.Means{Held: 2000, OwedUp: 400, OwedDown: 300, Error: 1400}, 0},
		"a still grid":   {checkin.Means{Held: 2000, OwedUp: 20, Error: 30}, 3000},
		"never measured": {checkin.Means{OwedUp: 400, OwedDown: 300, Error: 700}, 0},
	} {
		c.means.Offered = 3000
		if got := Weight(&checkin.Tally{Length: quarter, Means: c.means}, rating); got != c.want {
			t.Errorf("%s counts for %d W, and not %d W", name, got, c.want)
		}
	}
}

func TestAClockThatIsPutBackCostsNoRecordAndNoPay(t *testing.T) {
	r := newRig(t, 1, 1)
	r.ahead = time.Hour
	r.runUntil(quarter)
	first := r.tally(1, 0, quarter, 3000)
	r.send(0, first)
	r.ahead = 0
	r.runUntil(2 * quarter)
	r.send(0, first, r.tally(2, quarter+time.Second, quarter-time.Second, 2000))
	r.runUntil(9 * quarter)
	r.wantRecords(0, "home-1 reported 3000")
	r.wantRecords(quarter, "home-1 reported 2000")
	r.wantRecords(4*quarter, "")
	r.wantWeights(0, 3000)
	r.wantWeights(quarter, 2000)
	r.wantWeights(4*quarter, 0)
}

func TestAClockThatIsMinutesOutLeavesRecordsUnplacedAndNeverMissing(t *testing.T) {
	r := newRig(t, 1, 1, 2)
	r.ahead = 5 * time.Minute
	r.runUntil(0)
	r.hold(0, 1000)
	r.hold(1, 1000)
	r.runUntil(3 * quarter)
	r.send(0, r.tally(1, 10*time.Minute, quarter, 3000))
	r.wantRecords(quarter, "home-1 unplaced 0, home-2 unplaced 0")
}

func TestAfterARestoreTheTalliesThatComeAgainCountOnce(t *testing.T) {
	r := newRig(t, 1, 1, 2)
	r.runUntil(2 * quarter)
	var all []checkin.Tally
	for n := range 4 {
		all = append(all, r.tally(uint32(n), time.Duration(n)*quarter, quarter, 1000+unit.Watts(n)))
	}
	r.send(0, all[0])
	r.log.BeginLostTime(r.log.LostFromNow())
	r.leader = 2
	r.entry(3 * quarter)
	r.log.EndLostTime()
	r.book.NoteEpoch()
	r.send(0, all[3]) // the reply to this tells it of the restore
	r.send(0, all...)
	r.send(0, all...)
	for n := range 4 {
		r.wantWeights(time.Duration(n)*quarter, 1000+int64(n), 0)
	}
	r.wantRecords(quarter, "home-1 reported 1001")
	r.wantRecords(2*quarter, "home-1 reported 1002, home-2 missing 0")
	if log := r.logOf(2*quarter+time.Minute, time.Second); !log.Unknown[0] {
		t.Error("the log states a time that was forgotten")
	}
}

func TestAHomeThatMovesHasOneRecordAndIsPaidOnce(t *testing.T) {
	old, next := newRig(t, 1, 1, 2), newRig(t, 2, 3)
	shards := map[checkin.ShardID]*rig{1: old, 2: next}
	old.hold(0, 1000)
	old.runUntil(quarter + 5*time.Minute)
	first, second := old.tally(1, 0, quarter, 3000), old.tally(2, quarter, 5*time.Minute, 1000)
	old.send(0, first)
	old.shares[0] = 0

	next.runUntil(old.now)
	next.members.Add(old.members.Member(0))
	next.shares = append(next.shares, 0)
	next.book.Adopt(1, old.book.Pack(0, 1), &next.log)
	next.send(1, first, second)
	next.runUntil(2 * quarter)
	next.send(1, next.tally(3, quarter+5*time.Minute, 10*time.Minute, 2000))
	for _, since := range []time.Duration{0, quarter} {
		if here, there := records(since, 1, shards), records(since, 2, shards); here != "home-1 reported 3000" || there != "" {
			t.Errorf("for %v the old shard has %q, and the new %q", since, here, there)
		}
	}
	old.wantWeights(0, 3000, 0)
	next.wantWeights(0, 0, 0)
	next.wantWeights(quarter, 0, 3000)
	for _, until := range []time.Duration{0, 9 * quarter} {
		next.runUntil(until)
		reader := next.book.BeginWeights(earnings.OffersQuery{From: noon, To: noon.Add(time.Hour), Clocks: metered()}, &next.log, &next.members)
		next.feed(reader)
		var earned [2]int64 // here, and in the old shard
		for _, o := range slices.Concat(reader.Filed, reader.Recent) {
			earned[o.EarnedIn] += o.Total
		}
		if earned != [2]int64{2000, 1000} {
			t.Errorf("at %v the quarter-hour of its move earns %v", next.now, earned)
		}
	}
}

func (r *rig) logOf(since, length time.Duration, edges ...unit.UTC) (log Log) {
	reader := r.book.BeginLog(LogQuery{contract.Period{From: noon.Add(since), To: noon.Add(since + length)}, edges, metered()}, &r.log)
	r.feed(reader)
	sent, _ := reader.Answer().MarshalBinary()
	if err := log.UnmarshalBinary(sent); err != nil {
		r.Fatal(err)
	}
	return log
}

// trace sends the last ten seconds, in each of which the home drew ten times its number since noon.
func (r *rig) trace(position int) {
	var seconds []checkin.TraceSecond
	for since := r.now - 10*time.Second; since < r.now; since += time.Second {
		seconds = append(seconds, checkin.TraceSecond{Draw: 10 * unit.Watts(since/time.Second%100), Baseline: 100, Share: r.shares[position]})
	}
	first := checkin.Moment{Era: r.log.Era(), Time: r.log.Now.Add(-10 * time.Second)}
	trace, _ := checkin.NewTrace(first, slices.Values(seconds), checkin.MaxBody)
	r.take(position, checkin.Request{Trace: trace})
}

func TestTheLogIsOnTheMetersTimeWithItsGaps(t *testing.T) {
	r := newRig(t, 1, 1, 2)
	r.ahead = 7 * time.Minute
	r.runUntil(-10 * time.Second)
	r.hold(0, 1000)
	r.hold(1, 2000)
	for r.now < 2*time.Minute {
		r.runUntil(r.now + 10*time.Second)
		if r.trace(0); r.now != 50*time.Second {
			r.trace(1)
		}
	}
	r.shares = []unit.Watts{0, 0}
	r.entry(3 * time.Minute) // the shard was down, and the leases ran out
	for _, until := range []time.Duration{6 * time.Minute, 3 * quarter} {
		r.runUntil(until)
		rows := make([]measured.Row, 300)
		r.logOf(0, 5*time.Minute).AddTo(rows)
		for i, row := range rows {
			want := measured.Second{Draw: 20 * unit.Watts(i%100), Baseline: 200, Covered: 3000, Armed: 3000}
			if i > 240 {
				want = measured.Second{}
			}
			if gap := 40 <= i && i < 50 || 120 <= i && i <= 240; row.Gap() != gap || !gap && row.Second != want {
				t.Fatalf("at %v second %d is %+v", r.now, i, row)
			}
		}
		if got := r.logOf(0, quarter, noon, noon.Add(time.Minute), noon.Add(quarter)).Armed; !slices.Equal(got, []int64{60 * 3000, 61 * 3000}) {
			t.Errorf("%v watt-seconds were armed", got)
		}
	}
	if len(r.book.closed)+len(r.book.log.Open) > 0 {
		t.Error("the state still has minutes")
	}
}

func TestALogThatNothingDatesIsAllGaps(t *testing.T) {
	r := newRig(t, 9, 1) // whose clock the meter never read
	r.hold(0, 1000)
	r.runUntil(10 * time.Second)
	r.trace(0)
	if log := r.logOf(0, 10*time.Second); slices.Contains(log.Unknown, false) {
		t.Errorf("the log is %+v", log)
	}
}

func TestTalliesExpireWithReportsAndAreExportedAsTheyWereSaved(t *testing.T) {
	r := newRig(t, 1, 1)
	r.hold(0, 1000)
	r.runUntil(quarter)
	r.send(0, r.tally(7, 0, quarter, 3000))
	var salvaged strings.Builder
	if table := NewTalliesCSV(&salvaged); table.Write(5, r.book.Unfiled()) != nil || table.Close() != nil || !strings.Contains(salvaged.String(), ",900,0,3000,") {
		t.Errorf("the state gives %q", &salvaged)
	}
	r.shares[0] = 0
	r.runUntil(8 * quarter)
	exported := func(before time.Duration) (rows []string, left int) {
		var file strings.Builder
		table, expired := NewTalliesCSV(&file), deposit.Expiry{Dated: deposit.Minute(noon.Add(before))}.Minutes()
		for _, d := range r.archive {
			kept := func(key int64) bool {
				return !slices.ContainsFunc(expired, func(keys [2]int64) bool { return keys[0] <= key && key <= keys[1] })
			}
			if deposit.HasReports(d.Data) {
				t.Error("a deposit passes for reports")
			} else if slices.ContainsFunc(d.Minutes, kept) {
				left++
			} else if deposit.HasRecords(d.Minutes) && table.Write(5, d.Data) != nil {
				t.Error("a deposit cannot be read")
			}
		}
		_ = table.Close()
		return strings.Fields(file.String())[1:], left
	}
	if rows, _ := exported(quarter - time.Minute); len(rows) > 0 {
		t.Errorf("before its quarter-hour has passed, the export has %q", rows)
	}
	want := fmt.Sprintf("5,%v,7,%d,%v,900,0,3000,0,0,0,0,0,0,0", checkin.DeviceID(1), r.log.Era(), noon)
	if rows, left := exported(time.Hour); !slices.Equal(rows, []string{want}) || left == 0 {
		t.Errorf("the export has %q, and %d deposits are left for pay", rows, left)
	}
	if _, left := exported(time.Hour + deposit.TalliesKept); left > 0 {
		t.Errorf("%d deposits are never deleted", left)
	}
}

// Every figure is drawn afresh, which is worse than real ones do.
func TestThirteenMonthsOfAMillionHomesTakeUnderATerabyte(t *testing.T) {
	const homes, hours = 2000, 3
	var ids []checkin.DeviceID
	for i := range homes {
		ids = append(ids, checkin.DeviceID(i+1))
	}
	r, dice := newRig(t, 1, ids...), rand.New(rand.NewPCG(1, 2))
	upTo := func(w int) unit.Watts { return unit.Watts(dice.IntN(w)) }
	for i := range homes {
		r.hold(i, 2000)
	}
	for step := 0; r.now < (hours+3)*time.Hour; step++ {
		r.entry(36 * time.Second)
		hour := r.now.Truncate(time.Hour) - time.Hour
		for i := step % 100; i < homes && hour >= 0 && hour < hours*time.Hour; i += 100 {
			var four []checkin.Tally
			for n, reach := 0, 1500+upTo(2500); n < 4; n++ {
				t := r.tally(uint32(20_000+n), hour+time.Duration(n)*quarter, quarter, 0)
				t.Means = checkin.Means{Offered: reach + upTo(20), Held: reach*2/3 + upTo(40), OwedUp: upTo(700), OwedDown: upTo(700), Error: upTo(60), Baseline: upTo(4000) - 2000}
				t.Up, t.Down = t.OwedUp-upTo(30), t.OwedDown-upTo(30)
				four = append(four, t)
			}
			r.send(i, four...)
		}
	}
	var size int
	for _, d := range r.archive {
		if d.Minutes[0] < deposit.LogMinutes || deposit.HasRecords(d.Minutes) { // the log does not grow with the homes
			size += len(d.Data) + 60 + 20*len(d.Minutes) // with the archive's keys
		}
	}
	each := float64(size) / homes / hours
	if t.Logf("%.1f bytes for a home's quarter-hour, and %.2f TB", each/4, each*396*24/1e6); each*396*24/1e6 > 0.85 || each < 60 {
		t.Error("that is too much, or too little to be all")
	}
}
