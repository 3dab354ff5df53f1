package apiserver_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

func TestNoTokenCanSpeakForAnEnrolledDevice(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		victim, thiefKey := w.homes("north", 1)[0], handshaketest.DeviceKey("thief")
		again := must(w.Enroll(w.ctx, []api.Applicant{victim.Applicant}, nil))[0]
		thief := handshake.NewClient(again.Handshake(thiefKey), handshake.Kept{})
		_, replied := handshaketest.CheckIn(thief, checkin.Request{Number: 1 << 50}, func(message []byte) []byte {
			_, body := w.request(http.MethodPost, "/c", "", message)
			return body
		})
		if replied {
			w.Error("a credential was enough to speak for its device")
		}
		swapped := victim.Applicant
		swapped.PublicKey = thiefKey.Public()
		if _, err := w.Enroll(w.ctx, []api.Applicant{swapped}, nil); err == nil || !strings.Contains(err.Error(), "another key") {
			w.Errorf("enrolling its name under another key: %v", err)
		}
		w.checkIn(victim)
	})
}

func TestNoNodeTakesAForgedDirectory(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		before := must(w.Keys(w.ctx))
		forged := directory.Directory{Serial: before.Serial + 1, Nodes: before.Nodes[:1]}.Sign(handshake.SigningKey{1}.Private())
		if err := w.authority.Publish(w.ctx, api.Publication{Directory: forged.Signed}); err == nil || !strings.Contains(err.Error(), "signature") {
			w.Errorf("a forged directory: %v", err)
		}
		if after := must(w.Keys(w.ctx)); after.Serial != before.Serial {
			w.Errorf("the directory is now %+v", after)
		}
	})
}

func TestANodeThatTheAuthorityHasNotSignedForGetsNoHomes(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		signed := must(directory.Open(w.profile.Anchor.Authority, must(w.Keys(w.ctx)).Directory))
		site := topology.Site{Name: "x", Mesh: "x:1", Gateway: "x:2", API: "x:3"}
		must(w.authority.AddNode(w.ctx, api.JoinRequest{Site: site, Cluster: w.nodes[1].Cluster()}))
		for _, c := range must(w.Enroll(w.ctx, applicants("north", 20), nil)) {
			if slices.ContainsFunc(c.Gateways, func(gateway string) bool { return signed.At(gateway) == nil }) {
				w.Errorf("a home was sent to %v", c.Gateways)
			}
		}
		if warnings := must(w.Cluster(w.ctx)).Warnings; !slices.ContainsFunc(warnings, func(w api.Warning) bool { return w.Code == "directory_stale" && strings.Contains(w.Remedy, "--stolen") }) {
			w.Errorf("the warnings are %+v", warnings)
		}
	})
}

func TestOnlyAStolenNodeIsReplacedWhileItRuns(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		stolen := must(w.Cluster(w.ctx)).Nodes[5] // it has no seat in the fleet group
		newcomer := api.JoinRequest{Site: topology.Site{Name: "x", Mesh: "x:1", Gateway: "x:2", API: "x:3"}, Replaces: stolen.Name}
		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		if _, err := authority.Admit(w.ctx, w.authority, newcomer, w.bench.Disk, folder); err == nil || !strings.Contains(err.Error(), "is running") {
			w.Errorf("without saying that it is stolen: %v", err)
		}
		newcomer.Stolen = true
		must(authority.Admit(w.ctx, w.authority, newcomer, w.bench.Disk, folder))
		keys := must(w.Keys(w.ctx))
		listed := must(directory.Open(keys.Authority, keys.Directory))
		if listed.At(stolen.Gateway) != nil || listed.At("x:2") == nil || listed.LastTheft != listed.Serial {
			w.Errorf("the directory is %+v", listed.Nodes)
		}
		// The old secret goes with the directory. The fleet group's leader then makes the next.
		if slices.ContainsFunc(keys.Secrets, func(s api.Secret) bool { return s.Epoch == 1 }) {
			w.Errorf("the secrets are %v", keys.Secrets)
		}
		time.Sleep(200 * time.Millisecond)
		if secrets := must(w.Keys(w.ctx)).Secrets; len(secrets) != 1 || secrets[0].Epoch == 1 {
			w.Errorf("the secrets have become %v", secrets)
		}
	})
}
