package fleet

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/warrant"
)

func TestATestIsOrderedOnlyWithinItsLimits(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g := founded(t)
	g.Config.Keys.Authority = checkin.PublicKey(key.Public().(ed25519.PublicKey))
	north, _ := g.Config.Topology.Region("north")
	coast, _ := g.Config.Topology.Region("coast")
	order := func(key ed25519.PrivateKey, notice time.Duration, shards ...checkin.ShardID) *Refusal {
		signal := warrant.Signal{Points: []warrant.Point{{Frequency: 49_500}, {At: time.Minute, Frequency: 49_500}}}
		test := warrant.Test{Start: g.Time.Add(notice), Shards: shards, MostWatts: 5000, Signal: signal}
		region, _ := g.Config.Topology.RegionOf(shards[0])
		_, refusal := g.do(&Command{Change: &Test{Signed: test.Sign(key), Region: region.Name}})
		return refusal
	}
	refused := func(refusal *Refusal, reason string) {
		t.Helper()
		if refusal == nil || !strings.Contains(refusal.Reason, reason) {
			t.Errorf("got %v, want a refusal that says %q", refusal, reason)
		}
	}
	refused(order(ed25519.NewKeyFromSeed([]byte("a thief's key, of thirty-two B..")), time.Minute, coast.Shards...), "not signed")
	refused(order(key, time.Minute, 99), "unknown region")
	refused(order(key, time.Second, coast.Shards...), "every home must first check in")

	before := g.Config.Assignment(coast.Shards[0])
	if refusal := order(key, time.Minute, coast.Shards...); refusal != nil {
		t.Fatal(refusal)
	}
	if told := g.Config.Assignment(coast.Shards[0]); !told.Supersedes(before) || told.Test.Signed == "" || g.Config.Assignment(north.Shards[0]).Test.Start != 0 {
		t.Errorf("the coast is told %+v, and the north %+v", told, g.Config.Assignment(north.Shards[0]))
	}
	refused(order(key, 2*time.Minute, north.Shards...), "is being tested")

	planned := g.Config.Test.End
	g.must(Command{Change: &StopTest{}})
	if told := g.Config.Assignment(coast.Shards[0]).Test; told.Signed != "" || told.Start == 0 || told.End != planned {
		t.Errorf("after the stop the coast is told %+v, want no warrant and an end at %v", told, planned)
	}
	refused(order(key, time.Minute, north.Shards...), "may be responding to their test")
	if refusal := order(key, 2*time.Minute, coast.Shards...); refusal != nil {
		t.Errorf("the same region cannot be tested again at once: %v", refusal)
	}
	planned = g.Config.Test.End
	g.must(Command{Change: &StopTest{}})
	if refusal := order(key, time.Minute, coast.Shards...); refusal != nil || g.Config.Assignment(coast.Shards[0]).Test.End != planned {
		t.Errorf("an earlier test is refused with %v, or hides the stopped one's end: %+v", refusal, g.Config.Test)
	}
	g.must(Command{Change: &StopTest{}})
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, MaxTestShare+1, 100)}}})
	g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
	refused(order(key, time.Minute, north.Shards...), "would disturb the grid")
	g.Config.Continuous = contract.ContinuousSales{continuousSale("coast", 0, 24*time.Hour, MaxTestShare)} // which follows the signal too
	refused(order(key, time.Minute, coast.Shards...), "would disturb the grid")
}
