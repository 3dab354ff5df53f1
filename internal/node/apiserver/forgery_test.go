package apiserver_test

import (
	"cmp"
	"net/http"
	"testing"
	"time"

	"prearm/api"
	"prearm/device"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/protocol/checkin"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// A runningHome is the real state machine of a home, in a shell that checks in over HTTPS.
type runningHome struct {
	*device.Device
	home    *home
	request checkin.Request
	// nonce is that of its boot. It is in the traffic, and on every node's disk.
	nonce checkin.Nonce
}

func (w *world) boot(h *home) *runningHome {
	config := device.Config{ID: h.ID, Rating: h.Rating, Fallback: h.Fallback.Plan(), Envelope: h.Envelope.Plan(), Gateways: 1, Seed: 1}
	return &runningHome{Device: device.Boot(config, device.State{}, w.bench.Clock.Now()), home: h}
}

func (d *runningHome) run(w *world, f unit.Millihertz, length time.Duration) {
	clock, link := w.bench.Clock, d.home.client
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(device.SamplePeriod) {
		d.Sample(clock.Now(), f)
		d.Observe(clock.Now(), device.Equipment{Draw: -d.Setpoint(), Least: -d.home.Rating, Lasting: -d.home.Rating})
		if _, mark, changed := d.Unsynced(); changed {
			d.Synced(clock.Now(), mark)
		}
		send, _ := d.Tick(clock.Now(), &d.request)
		if send == device.SendNothing {
			continue
		}
		if send == device.SendNew {
			d.nonce = cmp.Or(d.request.Nonce, d.nonce)
			link.Open(&d.request)
		}
		for message := link.Send(nil, 0); message != nil; {
			var reply checkin.Reply
			_, answer := w.request(http.MethodPost, "/c", "", message)
			result := link.Receive(answer, 0, &reply)
			d.NoteDirectory(clock.Now(), link.Kept().LastTheft())
			if result.Theft {
				d.NoteTheft(clock.Now(), 0)
			}
			if result.Replied {
				d.Receive(clock.Now(), 0, &reply)
			}
			message = result.Send
		}
	}
}

// Promises 4 and 9. One request with a stolen disk's secret files empty reports under a home's next eight
// numbers. The true ones must not pass for copies of those.
func TestAReportMadeAfterAThiefWasReplacedIsSaved(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		victim := w.boot(w.homes("coast", 1)[0])
		victim.run(w, 50_000, lease)

		w.stop(5)
		secrets := must(node.ReadSecrets(w.bench.Disk, nodedir.DataPath(folder, "n5")))
		time.Sleep(5 * time.Second)
		sender := seal.Sender{Device: victim.home.ID, Epoch: secrets[0].Epoch}
		key, _ := seal.NewKeyring(secrets...).Key(sender)
		q := checkin.Request{Number: victim.request.Number + 1, AckOnly: true}
		for number := range checkin.ReportNumber(checkin.MaxReports) {
			// The home will be told that it has filed eight, so these are the eight after those.
			report := checkin.Report{Nonce: victim.nonce, Number: checkin.MaxReports + number + 1, Crossing: unit.FromTime(time.Now())}
			q.Reports = append(q.Reports, report)
		}
		if resp, _ := w.request(http.MethodPost, "/c", "", seal.AppendRequest(nil, sender, seal.Expand(key), seal.NewIV(1), q.Append(nil))); resp.StatusCode != http.StatusOK {
			w.Fatal(resp.Status)
		}

		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		must(authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("x"), Replaces: "n5", Stolen: true}, w.bench.Disk, folder))
		victim.run(w, 50_000, 4*lease)

		crossing := time.Now()
		victim.run(w, 49_600, 4*time.Second)
		delivered := victim.Setpoint()
		victim.run(w, 50_000, 20*time.Second)
		w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
		if s := must(w.Settle(w.ctx, 1)); s.Delivered != 1 || s.Energy == 0 {
			w.Errorf("four leases after the recovery the home delivered %d W, and has %d unsaved reports. The totals are %+v", delivered, victim.Backlog(), s.Totals)
		}
	})
}
