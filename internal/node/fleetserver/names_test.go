package fleetserver

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// O1372. The home's id names another region's shard, and the fleet group has lost its enrolment.
func TestTheKeyOfAHomeWhoseFirstRouteIsForgottenIsClaimedAgain(t *testing.T) {
	key := checkin.PublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey))
	claim := reclaimOf("north", 1, []roster.Member{{Applicant: roster.Applicant{ID: 9<<48 | 1, Name: "mill", PublicKey: key}}})
	if !slices.Contains(claim.KeyOwners, fleet.OwnerOf(handshake.Identity(key), "mill")) || len(claim.Names["north"]) > 0 {
		t.Errorf("the claim is %+v, want the key alone", claim)
	}
}
