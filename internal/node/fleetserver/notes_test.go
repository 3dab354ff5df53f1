package fleetserver

import (
	"slices"
	"testing"
)

func TestTheLeaderTakesANoteOnlyFromTwoPeers(t *testing.T) {
	heard := note{ID: 1, Actor: "authority", Text: "accepted the loss"}
	forged := note{ID: 1, Actor: "authority", Text: "did nothing"}
	o := offers{}
	for range 2 {
		if taken := o.record(1, []note{heard}); taken != nil {
			t.Errorf("took %v from one peer", taken)
		}
	}
	if taken := o.record(2, []note{forged}); taken != nil {
		t.Errorf("took %v, which only shares its ID with another", taken)
	}
	if taken := o.record(3, []note{heard}); !slices.Equal(taken, []note{heard}) {
		t.Errorf("took %v, want the note that two peers hold", taken)
	}
}
