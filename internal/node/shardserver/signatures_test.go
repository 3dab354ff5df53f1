package shardserver

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// forge enrols a home, has send pass on a report that it never signed, and returns what the shard has then saved.
func (c *cluster) forge(send func(shard.Batch)) []shard.Filed {
	ctx := c.t.Context()
	home := shard.Applicant{ID: checkin.Place("home", []shard.ID{theShard}), Name: "home", Kind: checkin.Battery, Rating: unit.Kilowatt, PublicKey: checkin.PublicKey{9}}
	c.must(c.leader().do(ctx, &job{order: &shard.Order{Enroll: []shard.Applicant{home}}}))
	q := checkin.Request{Number: 1<<32 | 1, Nonce: 1, Reports: []checkin.Report{{Nonce: 1, Number: 1, Duration: time.Second, Energy: unit.Joule}}}
	send(shard.Batch{}.Append(home.ID, q.Append(nil)))
	x, err := c.gateway.Extract(ctx, theShard, shard.Query{To: c.gateway.Time()})
	c.must(err)
	return x.Reports
}

func (c *cluster) leader() *proposer {
	for _, node := range c.nodes {
		p := node.proposer(theShard)
		if _, leading := p.group.Leading(); leading {
			return p
		}
	}
	c.t.Fatal("nobody leads")
	return nil
}

// Promise 9.
func TestAStolenGatewayCannotForgeAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		saved := c.forge(func(batch shard.Batch) {
			_, err := c.gateway.CheckIn(t.Context(), theShard, batch)
			c.must(err)
		})
		if len(saved) > 0 {
			t.Errorf("a forged report is saved: %+v", saved)
		}
	})
}

// Promise 9. The thief keeps every rule of Raft, and only leaves out the check of signatures.
func TestAStolenLeaderCannotForgeAReport(t *testing.T) {
	if known.Bug(t, "S13", "a forged report is saved") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		saved := c.forge(func(batch shard.Batch) {
			c.must(c.leader().do(t.Context(), &job{batch: batch, count: 1}))
		})
		if len(saved) > 0 {
			t.Errorf("a forged report is saved: %+v", saved)
		}
	})
}

// A starvedClock is that of a leader on which every step takes a second.
type starvedClock struct {
	clock.Clock
	now unit.Instant
}

func (c *starvedClock) Now() unit.Instant {
	c.now = c.now.Add(time.Second)
	return c.now
}

const starvedHomes = 20

// starve gives a starved leader a batch in which each home has a true report. It counts the requests and the reports that go on to the log.
func starve(t *testing.T) (served, checked int) {
	c := startCluster(t)
	var batch shard.Batch
	for i := range starvedHomes {
		name, key := fmt.Sprint("home-", i), handshake.NewDeviceKey()
		home := shard.Applicant{ID: checkin.Place(name, []shard.ID{theShard}), Name: name, Kind: checkin.Battery, Rating: unit.Kilowatt, PublicKey: key.Public()}
		c.must(c.leader().do(t.Context(), &job{order: &shard.Order{Enroll: []shard.Applicant{home}}}))
		q := checkin.Request{Number: 1<<32 | 1, Nonce: 1, Reports: []checkin.Report{{Nonce: 1, Number: 1, Duration: time.Second, Energy: unit.Joule}}}
		batch = batch.Append(home.ID, key.Sign(home.ID, q.Append(nil)))
	}
	starved := &proposer{server: &Server{cfg: Config{Clock: &starvedClock{}}}, group: c.leader().group}
	kept, err := starved.withoutForgeries(t.Context(), batch)
	c.must(err)

	for _, body := range kept.Bodies {
		var q checkin.Request
		c.must(q.Decode(body))
		served, checked = served+1, checked+len(q.Reports)
	}
	if n := starved.server.unsigned.Load(); n > 0 {
		t.Errorf("%d true reports are counted as forged", n)
	}
	return served, checked
}

// Promise 8. A gateway waits plan.RequestLife for its batch, and all work that takes longer is lost.
func TestAStarvedLeaderServesABatchWithTheReportsThatItHadTimeToCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, checked := starve(t)
		if spent := time.Duration(checked) * time.Second; served != starvedHomes || checked == 0 || spent > plan.RequestLife/2 {
			t.Errorf("%d requests of %d are served, and %d reports were checked in %v", served, starvedHomes, checked, spent)
		}
	})
}

func TestAStarvedLeaderLeavesNoReportForALaterCheckIn(t *testing.T) {
	if known.Bug(t, "N60", "must be sent again") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		if _, checked := starve(t); checked < starvedHomes {
			t.Errorf("%d reports of %d must be sent again", starvedHomes-checked, starvedHomes)
		}
	})
}
