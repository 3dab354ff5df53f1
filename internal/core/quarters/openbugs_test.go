package quarters

import (
	"testing"
	"time"

	"prearm/internal/core/roster"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

// Line 560: an error of up to 5% of a home's share is forgiven.
func TestASmallErrorIsForgivenInACalmQuarterHour(t *testing.T) {
	if known.Bug(t, "O3208", "of its 3000 W") {
		return
	}
	means := checkin.Means{Offered: 3000, Held: 119, OwedUp: 6, Error: 4}
	if got := Weight(&checkin.Tally{Length: quarter, Means: means}, rating); got != means.Offered {
		t.Errorf("a home that erred by 4 W on a share of 119 W counts for %d of its 3000 W", got)
	}
}

// Promise 4.
func TestTalliesWhoseRepliesAreLostUseNoQuota(t *testing.T) {
	if known.Bug(t, "R4012", "a new tally is refused") {
		return
	}
	r := newRig(t, 1, 1)
	r.runUntil(quarter)
	for range 400 {
		r.take(0, checkin.Request{Tallies: []checkin.Tally{r.tally(1, 0, time.Minute, 200)}})
	}
	if !r.take(0, checkin.Request{Tallies: []checkin.Tally{r.tally(2, time.Minute, time.Minute, 200)}}) {
		t.Error("a new tally is refused after copies of an old one")
	}
}

// Promise 10. The meter has read the nodes' clocks, so the true time of each tally is known.
func TestAClusterWhoseClockIsSecondsOutPlacesItsTallies(t *testing.T) {
	if known.Bug(t, "K3007", "home-1 unplaced") {
		return
	}
	const ahead = 6 * time.Second
	r := newRig(t, 1, 1)
	r.ahead = ahead
	r.runUntil(0)
	r.hold(0, 1000)
	r.runUntil(3 * quarter)
	for n := range 3 { // a home cuts them by the cluster's clock
		r.send(0, r.tally(uint32(n), time.Duration(n)*quarter-ahead, quarter, 3000))
	}
	r.wantRecords(quarter, "home-1 reported 3000")
}

// loseQuarterHour restores the rig, as if its backup were that old.
func (r *rig) loseQuarterHour() {
	r.log.BeginLostTime(r.log.LostFromNow())
	r.leader++
	r.entry(quarter)
	r.log.EndLostTime()
	r.book.NoteEpoch()
}

// Line 559. The home had left the second shard before that quarter-hour began.
func TestARestoreLeavesAMoversRecordInItsNewShard(t *testing.T) {
	if known.Bug(t, "B3314", `the shard that it left has "home-1 reported`) {
		return
	}
	next, old := newRig(t, 1, 2), newRig(t, 1, 1)
	next.members.Add(old.members.Member(0))
	next.shares = append(next.shares, 0)
	next.book.Adopt(1, old.book.Pack(0, 2), &next.log)
	for _, r := range []*rig{old, next} {
		r.runUntil(quarter)
	}
	next.hold(1, 1000)
	tally := next.tally(1, quarter, quarter, 3000)
	old.loseQuarterHour()
	next.loseQuarterHour()
	next.send(1, tally)
	if got := records(quarter, 2, map[checkin.ShardID]*rig{1: next, 2: old}); got != "" {
		t.Errorf("the shard that it left has %q", got)
	}
}

// Promise 4. The backup is from before the home first spoke of the product.
func TestANewHomesResentTallyIsPaidAfterARestore(t *testing.T) {
	if known.Bug(t, "D3812", "are [0 0], and not [0 3000]") {
		return
	}
	r := newRig(t, 1, 1)
	r.members.Add(roster.Member{Applicant: roster.Applicant{ID: 2, Name: "home-2", Rating: rating}})
	r.shares = append(r.shares, 0)
	r.runUntil(0)
	tally := r.tally(1, 0, quarter, 3000)
	r.loseQuarterHour()
	r.runUntil(quarter + time.Minute)
	r.send(1, tally)
	r.wantWeights(0, 0, 3000)
}

// Line 559. The home spends a minute in each of twelve shards, and sends no tally meanwhile.
func TestAHomeThatMovesManyTimesEarnsWhereItWas(t *testing.T) {
	if known.Bug(t, "K3011", "minute would earn in shard") {
		return
	}
	r := newRig(t, 1, 1)
	for shard := range checkin.ShardID(12) {
		r.runUntil(time.Duration(shard+1) * time.Minute)
		r.book.Adopt(0, r.book.Pack(0, shard+1), &r.log)
	}
	for shard := range checkin.ShardID(12) {
		if got := r.book.homes[0].paid.shardAt(noon.Add(time.Duration(shard)*time.Minute + 30*time.Second)); got != shard+1 {
			t.Errorf("shard %d's minute would earn in shard %d", shard+1, got)
		}
	}
}
