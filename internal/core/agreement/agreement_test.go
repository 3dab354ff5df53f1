package agreement

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

func TestAPatchTurnsAnyObjectIntoAnyOther(t *testing.T) {
	object := rapid.MapOfN(rapid.StringMatching(`[a-e]`), rapid.StringMatching(`[xé",]{0,5}`), 1, 5)
	rapid.Check(t, func(t *rapid.T) {
		text := func(label string) *Text {
			encoded, _ := json.Marshal(object.Draw(t, label))
			read, _ := Read(encoded)
			return read
		}
		from, to := text("from"), text("to")
		if got, err := Diff(from, to).Apply(from); err != nil || !bytes.Equal(got.JSON, to.JSON) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestAPatchIsSmallAndFitsOnlyItsOwnText(t *testing.T) {
	long := strings.Repeat("x", 1<<20)
	from, to := Write(&fleet.Config{Name: long, Version: 1}), Write(&fleet.Config{Name: long, Version: 2, TimeZone: "UTC"})
	patch := Diff(from, to)
	if encoded, _ := json.Marshal(patch); len(encoded) > 400 {
		t.Errorf("the patch has %d bytes", len(encoded))
	}
	for _, other := range []*Text{nil, to, Write(new(fleet.Config))} {
		if _, err := patch.Apply(other); err == nil {
			t.Error("it fits another")
		}
	}
}

// issuedAfter is a signature by a node that was added after so many losses.
type issuedAfter uint64

func (s issuedAfter) Predates(loss uint64) bool { return uint64(s) < loss }

func config(version uint64) *fleet.Config {
	c := &fleet.Config{Version: version}
	for i, name := range strings.Fields("a b c d e") {
		c.Topology.Nodes = append(c.Topology.Nodes, topology.Node{ID: topology.NodeID(i + 1), Site: topology.Site{Name: name}, State: topology.Active})
	}
	return c
}

func TestOnlyThreeMembersProveAConfig(t *testing.T) {
	held := config(1)
	held.Topology.Nodes[3].State, held.Topology.Nodes[4].Loss = topology.Removed, 1
	var r Record[issuedAfter]
	r.NoteSigned(3, "another", 0)
	for _, id := range []topology.NodeID{1, 1, 4, 5, 2} {
		if proof := Proof(held, r.NoteSigned(id, "next", 0), &[]topology.NodeID{1, 2}); proof != nil {
			t.Fatalf("node %d completed a proof", id)
		}
	}
	if proof := Proof(held, r.NoteSigned(3, "next", 0), nil); len(proof) != Quorum {
		t.Errorf("the proof is %v", proof)
	}
}

func TestANodeAwaitsEveryMemberThatMayBeAhead(t *testing.T) {
	var r Record[issuedAfter]
	own, all := config(2), []topology.NodeID{1, 2, 3, 4, 5}
	r.NoteHeld(2, config(1).Edition())
	r.NoteHeld(3, config(3).Edition())
	told := map[topology.NodeID]fleet.Edition{2: config(1).Edition(), 3: config(3).Edition()}
	if v := r.View(1, own, all); v.InForce(own.Edition()) || !v.NewerMayBeInForce(told) {
		t.Error("a config that two nodes hold is in force, or surely the newest")
	}
	r.NoteHeld(4, own.Edition())
	if !r.View(1, own, all).NewerMayBeInForce(told) {
		t.Error("what a node once said is taken for what it holds now")
	}
	told[4] = own.Edition()
	if v := r.View(1, own, all); !v.InForce(own.Edition()) || v.NewerMayBeInForce(told) || !slices.Equal(v.Awaited(), []string{"c", "e"}) {
		t.Errorf("the view is %+v", v)
	}
}
