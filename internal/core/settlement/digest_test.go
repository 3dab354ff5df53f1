package settlement

import (
	"testing"

	"prearm/internal/core/shard"
)

func TestANewShardWithNoRecordsMakesNoNewRevision(t *testing.T) {
	own := Cut{Shard: 1, Totals: Totals{Activations: 3}}
	grown := &Revision{Cuts: Cuts{own, {Shard: 2}}}
	if grown.Digest() != (&Revision{Cuts: Cuts{own}}).Digest() {
		t.Error("an empty shard makes a new revision")
	}
	if grown.Digest() == (&Revision{Cuts: Cuts{own}, Lacking: []shard.ID{2}}).Digest() {
		t.Error("a shard that was lacking makes none")
	}
	if grown.Cuts[1].Totals.Activations = 1; grown.Digest() == (&Revision{Cuts: Cuts{own}}).Digest() {
		t.Error("a shard with a record makes none")
	}
}
