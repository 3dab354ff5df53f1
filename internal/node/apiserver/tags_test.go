package apiserver_test

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

// signatureChecks adds up every node's count.
func (w *world) signatureChecks() (sum int) {
	all := w.profile.Nodes
	defer func() { w.profile.Nodes = all }()
	for i := range all {
		w.profile.Nodes = all[i:]
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		sum += must(strconv.Atoi(string(regexp.MustCompile(`\nprearm_signature_checks_total (\d+)`).FindSubmatch(metrics)[1])))
	}
	return sum
}

// With seven nodes, a home's gateways need not be its shard's seats.
func TestOnlyAHomeThatKnowsNoSeatsHasItsSignatureChecked(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		homes := w.armedFleet()
		report := func(h *home, number checkin.ReportNumber) {
			if reply := w.exchange(h, checkin.Request{Reports: []checkin.Report{{Number: number, Duration: time.Second}}}); reply.Saved != number {
				w.Fatalf("%s was told %+v", h.Name, reply)
			}
		}
		for _, h := range homes {
			report(h, 1)
		}
		if n := w.signatureChecks(); n != 0 {
			w.Errorf("%d signatures were checked", n)
		}

		rebooted := homes[0]
		rebooted.client = handshake.NewClient(rebooted.Handshake(handshaketest.DeviceKey(rebooted.Name)), rebooted.client.Kept())
		report(rebooted, 2)
		if n := w.signatureChecks(); n != 2 {
			w.Errorf("a report with no tags was checked by %d nodes, want 2", n)
		}
	})
}
