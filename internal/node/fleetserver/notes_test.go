package fleetserver

import (
	"slices"
	"testing"
)

func TestTheLeaderTakesANoteOnlyFromTwoPeers(t *testing.T) {
	heard := Note{ID: 1, Actor: "authority", Text: "accepted the loss"}
	forged := Note{ID: 1, Actor: "authority", Text: "did nothing"}
	o := offers{}
	for range 2 {
		if taken := o.record(1, []Note{heard}); taken != nil {
			t.Errorf("took %v from one peer", taken)
		}
	}
	if taken := o.record(2, []Note{forged}); taken != nil {
		t.Errorf("took %v, which only shares its ID with another", taken)
	}
	if taken := o.record(3, []Note{heard}); !slices.Equal(taken, []Note{heard}) {
		t.Errorf("took %v, want the note that two peers hold", taken)
	}
}
