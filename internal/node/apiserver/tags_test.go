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

func (w *world) signatureChecks() int { return w.counted("signature_checks_total") }

// counted adds up every node's count.
func (w *world) counted(metric string) (sum int) {
	all := w.profile.Nodes
	defer func() { w.profile.Nodes = all }()
	for i := range all {
		w.profile.Nodes = all[i:]
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		sum += must(strconv.Atoi(string(regexp.MustCompile(`\nprearm_` + metric + ` (\d+)`).FindSubmatch(metrics)[1])))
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

func TestARestartedNodeReadsItsPairKeysFromItsDisk(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		time.Sleep(4 * time.Second)
		if n := w.counted("pair_keys_total"); n != 5*len(homes) {
			w.Errorf("five seats worked out %d keys for %d homes", n, len(homes))
		}
		w.restartAfter(time.Second, 0)
		for _, h := range homes {
			w.checkIn(h, checkin.Report{Number: 1, Duration: time.Second})
		}
		if paired, checked := w.counted("pair_keys_total"), w.signatureChecks(); paired+checked != 0 {
			w.Errorf("after a restart, %d keys were worked out and %d signatures checked", paired, checked)
		}
	})
}

func TestALongEnrolmentPutsOffPairingOnlyForHomesThatAreNotYetHeard(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		var homes []*home
		for i := range 10 {
			homes = append(homes, w.homes("north", i+1)[i])
			if i == 3 {
				w.checkIn(homes[0])
			}
			time.Sleep(200 * time.Millisecond)
		}
		if n := w.counted("pair_keys_total"); n != 5 {
			w.Errorf("%d keys were worked out during the enrolment, want 5", n)
		}
		time.Sleep(4 * time.Second)
		if n := w.counted("pair_keys_total"); n != 5*len(homes) {
			w.Errorf("five seats worked out %d keys for %d homes", n, len(homes))
		}
	})
}
