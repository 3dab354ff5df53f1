package shardserver

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestStubsLeaveMemoryAndStillKeepReportsFromBeingSavedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 6
		c := startCluster(t)
		homes, number := c.enroll(120), checkin.NewNumber(1, 0)
		sendAll := func() {
			for request := range checkin.ReportNumber(requests) {
				number++
				q, batch := checkin.Request{Number: number, Nonce: 1}, shard.Batch{}
				for i := range checkin.ReportNumber(checkin.MaxReports) {
					q.Reports = append(q.Reports, checkin.Report{Nonce: 1 << 31, Number: request*checkin.MaxReports + i + 1})
				}
				for _, h := range homes {
					batch = batch.Append(h.id, h.key.Sign(h.id, q.Append(nil)))
				}
				if replies := c.send(batch); len(replies) != len(homes) || replies[0].Saved != (request+1)*checkin.MaxReports {
					t.Fatalf("the replies are %+v", replies)
				}
			}
		}
		sendAll()
		time.Sleep(2 * stubsInterval)
		for _, node := range c.nodes {
			c.must(node.readSeat(t.Context(), theShard, func(state *shard.Shard) {
				if state.Stubs().InMemory() >= leastStubBytes {
					t.Errorf("a seat holds %d bytes of stubs", state.Stubs().InMemory())
				}
			}))
		}
		if sendAll(); len(c.saved()) != len(homes)*requests*checkin.MaxReports || c.leader().stubFile == nil {
			t.Errorf("%d reports were saved, or none of their stubs was filed", len(c.saved()))
		}
	})
}
