package agent

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

var revocation = handshake.SignRevocation(cluster.Authority.Private(), enrolled.ID, enrolled.PublicKey)

// Promise 7.
func TestARevokedHomeStopsAllControlForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 2*time.Second)
		h.wantDelivering(share, "before it is revoked")
		undo := cluster.Revoke(enrolled.ID, revocation)
		h.pass(lease / 4)
		undo()
		h.wantDelivering(0, "after its next check-in")
		told := h.now()
		for range 2 {
			h.grid(calm, 2*lease)
			h.grid(dip, 5*time.Second)
			h.wantPage("POST", "/opt-in", `"mode":"revoked"`, `"offer_w":0`)
			h.wantPage("GET", "/", "<h1>No longer in the fleet")
			h.stop()
			h.start()
		}
		if f := h.now(); f.commands != told.commands || f.hellos != told.hellos || f.last.Number != told.last.Number {
			t.Errorf("since it was told it has given %d commands, and sent %d hellos and %+v", f.commands-told.commands, f.hellos-told.hellos, f.last)
		}
	})
}

// Promise 7.
func TestABatteryThatOneFleetHasRevokedIsCommandedByNeither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTwoWayHome(t, 3000)
		h.down.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true }) // the two share a cluster here, which must tell only one
		undo := cluster.Revoke(enrolled.ID, revocation)
		h.up.pass(lease / 4)
		undo()
		h.grid(rise, 5*time.Second)
		h.up.wantDelivering(0, "in a rise, under the other fleet's plan")
		h.down.set(func(f *facts) { f.noUDP, f.noHTTPS = false, false })
		h.grid(calm, lease)
		if last := h.down.now().last; last.Offer != 0 || last.Status.Reason != checkin.OptedOut {
			t.Errorf("the other fleet is told %+v", last)
		}
		h.down.wantPage("GET", "/", "<h1>No longer in the fleet")
	})
}

// Promise 9.
func TestNoNodeCanEndAHomesService(t *testing.T) {
	for name, forged := range map[string]handshake.Revocation{
		"with its own key":                    handshake.SignRevocation(cluster.Signer.Key, enrolled.ID, enrolled.PublicKey),
		"with another home's":                 handshake.SignRevocation(cluster.Authority.Private(), enrolled.ID+1, enrolled.PublicKey),
		"with an earlier holder's, of the id": handshake.SignRevocation(cluster.Authority.Private(), enrolled.ID, handshaketest.UnusedKey("earlier")),
	} {
		inBubble(t, name, func(t *testing.T) {
			h := armedHome(t)
			undo := cluster.Revoke(enrolled.ID, forged)
			h.pass(2 * lease)
			undo()
			h.pass(lease)
			h.grid(dip, time.Second)
			h.wantDelivering(share, "once the node is shut out")
		})
	}
}

func TestARevocationOutlastsANewCredentialButNotANewKey(t *testing.T) {
	dir := installed(t)
	state, again := folder(filepath.Join(dir, "state")), enrolled
	if err := state.saveKept(enrolled, handshake.Kept{Revocation: &revocation}); err != nil {
		t.Fatal(err)
	}
	if again.Serial++; state.loadKept(again).Revocation == nil {
		t.Error("a new credential brings it back")
	}
	if again.PublicKey = handshaketest.UnusedKey("new"); state.loadKept(again).Revocation != nil {
		t.Error("it cannot be enrolled with a new key")
	}
	put(t, filepath.Join(dir, "agent.yaml"), batteryFile)
	c, _ := LoadConfig(filepath.Join(dir, "agent.yaml"))
	if _, err := Probe(t.Context(), c); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a probe gives %v", err)
	}
}
