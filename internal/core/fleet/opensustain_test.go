package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/sys/known"
)

// Line 36. A shard can leave out time that was armed for a shorter sustain time only if it is told of the longer one.
func TestShardsAreAskedAboutADeclaredSustainTime(t *testing.T) {
	if known.Bug(t, "B1348", "just as before") {
		return
	}
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	half := settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(30 * time.Minute)}
	before, longer := g.FloorsQuery(half), 2*g.Config.Schedule.Standing.Sustain
	g.doAt(2*time.Hour, Command{Change: &Declare{Declaration: Declaration{From: zero.Add(45 * time.Minute), To: zero.Add(time.Hour), Share: 2, Sustain: longer}}})
	if g.FloorsQuery(half).SameSales(before) {
		t.Error("the shards are asked just as before")
	}
}
