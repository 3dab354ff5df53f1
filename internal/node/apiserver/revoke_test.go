package apiserver_test

import (
	"net/http"
	"strings"
	"testing"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/protocol/checkin"
)

func TestManyDevicesAreRevokedInOneEntryOrNoneIs(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		var ids []checkin.DeviceID
		for _, c := range must(w.Enroll(w.ctx, append(applicants("north", 20), applicants("coast", 20)...), nil)) {
			ids = append(ids, c.ID)
		}
		spared, stranger := ids[0], ids[0]^1
		ids = ids[1:]
		w.refused(w.authority.RevokeAll(w.ctx, []checkin.DeviceID{spared, stranger}, false, nil), http.StatusNotFound, stranger.String())
		forged := api.Revocations{Devices: []api.Revocation{{Device: spared}, {Device: ids[0], Signature: strings.Repeat("ab", 64)}}}
		w.refused(w.authority.Call(w.ctx, http.MethodPost, "/v1/revocations", forged, nil), http.StatusUnprocessableEntity, "not the authority's")
		w.refused(w.RevokeAll(w.ctx, ids, false, nil), http.StatusForbidden, "authority")

		for range 2 { // a repeat changes nothing
			w.ok(w.authority.RevokeAll(w.ctx, ids, false, nil))
		}
		for _, id := range append(ids, spared) {
			if d := must(w.Device(w.ctx, id)); d.Revoked.IsZero() != (id == spared) || d.RevocationSigned == (id == spared) {
				t.Errorf("%s was revoked at %v; signed: %v", d.Name, d.Revoked, d.RevocationSigned)
			}
		}
		var audited []bootstrap.Revocation
		for _, e := range must(w.ContinueAudit(w.ctx, api.AuditEntry{})) {
			audited = append(audited, bootstrap.RevocationsIn(e)...)
		}
		if len(audited) != len(ids) || w.audited("revoked device") != 1 {
			t.Errorf("a restore would find %d revocations of %d, in %d entries", len(audited), len(ids), w.audited("revoked device"))
		}
	})
}
