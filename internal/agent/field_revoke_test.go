//go:build field

package agent_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/client"
	"prearm/internal/agent"
	"prearm/internal/node/bootstrap"
	"prearm/protocol/checkin"
)

// Promise 7. One home has only HTTPS, and one is first revoked with no signature, as the first release did it.
func TestFieldRevokedHomesStop(t *testing.T) {
	homes := []*home{{kind: checkin.Battery, fate: untroubled}, {kind: checkin.Battery, fate: noUDP}}
	f := newField(t, homes)
	for _, step := range []func(*home){(*home).probe, (*home).start, (*home).awaitArmed} {
		f.each(homes, step)
	}
	path := bootstrap.AuthorityPath(f.path("cluster"))
	authority, err := bootstrap.LoadAuthority(vfs.Default, path)
	f.must(err)
	profile, err := authority.Empower(f.cluster.Profile)
	f.must(err)
	script, err := client.New(profile)
	f.must(err)
	first := "/v1/devices/" + homes[0].credential.ID.String()
	if err := script.Call(t.Context(), http.MethodDelete, first+"?signature="+strings.Repeat("0", 128), nil, nil); err == nil {
		t.Error("a wrong signature was taken")
	}
	f.must(script.Call(t.Context(), http.MethodDelete, first, nil, nil))

	f.each(homes, func(h *home) {
		h.must(h.run("revoke-"+h.name(), os.Args[0], "device", "revoke", h.name(), "--profile", f.cluster.ProfilePath, "--authority", path).Wait())
		h.eventually(h.name()+" to be told", func() (any, bool) { return h.status(), h.status().Mode == agent.Revoked })
		h.process.Kill()
		h.start()
		h.eventually(h.name()+" to start", func() (any, bool) { return h.status(), h.status().Mode == agent.Revoked && h.status().Hz > 0 })
	})
	for dip := f.setFrequency(49.4); time.Since(dip) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		f.each(homes, func(h *home) { h.load.Await(0, 0, 0) })
	}
}
