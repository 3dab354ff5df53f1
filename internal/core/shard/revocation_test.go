package shard_test

import (
	"testing"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestARevocationIsKeptForItsDevice(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	r, signed := w.regions[0], roster.Revocation{1, 63: 2}
	id := r.homes[0].ID
	for _, o := range []directive.Order{{Revoke: []roster.Revoked{{Device: id}}}, {Revoke: []roster.Revoked{{Device: id, Signature: &signed}}}, {Revoke: []roster.Revoked{{Device: id}}, Disown: true}} {
		if err := w.commit(r, shard.Entry{Order: &o}).Err; err != nil {
			t.Fatal(err)
		}
	}
	if verdict, _, _ := w.ask(checkin.Request{Number: 3}); verdict != shard.Dismissed {
		t.Errorf("it gets the verdict %v", verdict)
	}
	restored, err := shard.Restore(r.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	if a := restored.Roster().Admission(id); a.Revocation == nil || *a.Revocation != signed || a.PublicKey != (checkin.PublicKey{}) {
		t.Errorf("a snapshot gives %+v", a)
	}
}
