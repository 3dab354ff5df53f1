package fleet

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/settlement"
	"prearm/internal/sys/known"
)

// goBack has the group go on from a snapshot, a minute later, in a new epoch.
func (g *group) goBack(snapshot []byte, lost bool) {
	g.t.Helper()
	if err := g.Restore(snapshot); err != nil {
		g.t.Fatalf("%v", err)
	}
	g.now = g.now.Add(time.Minute)
	if lost {
		g.NoteLoss(1)
		g.must(Command{Loss: &Loss{Group: topology.Fleet, Number: 1}})
	} else {
		g.must(Command{Found: g.Config.Restored(g.Config.Topology)})
	}
}

func TestNoEventGetsTheNumberOfOneThatWasForgotten(t *testing.T) {
	g := founded(t)
	backup := g.Snapshot()
	var forgotten []settlement.EventID
	for i, lost := range []bool{false, false, true, false} {
		g.post(dipAt(time.Duration(i+1) * time.Minute))
		for _, id := range forgotten {
			g.refuses(Command{Exclude: &Exclude{Event: id, Device: 7, Reason: "as in the old audit log"}}, "has forgotten it")
		}
		forgotten = append(forgotten, g.Meter.Events[0].ID)
		g.goBack(backup, lost)
	}
}

func TestNoRevisionGetsTheNumberOfOneThatWasForgotten(t *testing.T) {
	if known.Bug(t, "B74", "two revisions are number") {
		return
	}
	g := founded(t)
	g.post(dipAt(time.Minute))
	backup := g.Snapshot()
	g.must(Command{Revise: g.cut(1, 5)})
	downloaded := g.Statements[1][0]
	g.goBack(backup, false)
	g.must(Command{Revise: g.cut(1, 4)})
	if g.Statements[1][0].Number == downloaded.Number {
		t.Errorf("two revisions are number %d", downloaded.Number)
	}
}
