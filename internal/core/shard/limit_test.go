package shard_test

import (
	"fmt"
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

func TestFallbacksKeepToAContractThatTheLeaderHasYetToHearOf(t *testing.T) {
	const least = 50_000
	for version, limited := range map[uint64]bool{6: true, 7: true, 8: false} {
		w := newWorld(t, 1, static, 10)
		r := w.regions[0]
		r.assignment.Revision, r.assignment.Share, r.assignment.Devices = 2, 10*least, 100
		w.commit(r, shard.Entry{Limit: shard.FallbackLimit{Version: 7, LeastShare: least}})
		var err error
		if r.Shard, err = shard.Restore(r.Snapshot()); err != nil {
			t.Fatal(err)
		}
		e := shard.Entry{Limit: shard.FallbackLimit{Version: version, LeastShare: 10 * least}}
		for i := range 90 {
			name := fmt.Sprint("late-", i)
			e.Enroll = append(e.Enroll, shard.Applicant{ID: checkin.Place(name, []shard.ID{r.id}), Name: name, Rating: 5000})
		}
		w.commit(r, e)
		if got := r.Summary().Fallbacks; (got <= least*contract.FallbackPercent/100) != limited {
			t.Errorf("with a limit from version 7, a leader that holds version %d hands out %d W", version, got)
		}
	}
}
