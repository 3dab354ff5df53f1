package apiserver_test

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api"
	"prearm/api/client"
	"prearm/device"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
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
	// reply is the last, and replied is when it came.
	reply   checkin.Reply
	replied time.Time
	// skew is what a stolen gateway adds to the time in each reply.
	skew time.Duration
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
				reply.Time = reply.Time.Add(d.skew)
				d.Receive(clock.Now(), 0, &reply)
				d.reply, d.replied = reply, time.Now()
			}
			message = result.Send
		}
	}
}

// forgeUntilReplaced steals the fifth node's disk, and files reports in a home's name. The node is then replaced.
func (w *world) forgeUntilReplaced(victim *runningHome, reports ...checkin.Report) {
	w.stop(5)
	secrets := must(node.ReadSecrets(w.bench.Disk, nodedir.DataPath(folder, "n5")))
	time.Sleep(5 * time.Second)
	sender := seal.Sender{Device: victim.home.ID, Epoch: secrets[0].Epoch}
	key, _ := seal.NewKeyring(secrets...).Key(sender)
	q := checkin.Request{Number: victim.request.Number + 1, AckOnly: true, Reports: reports}
	if resp, _ := w.request(http.MethodPost, "/c", "", seal.AppendRequest(nil, sender, seal.Expand(key), seal.NewIV(1), q.Append(nil))); resp.StatusCode != http.StatusOK {
		w.Fatal(resp.Status)
	}
	authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
	must(authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("x"), Replaces: "n5", Stolen: true}, w.bench.Disk, folder))
}

// The home's sensor saw no dip. A thief reports in its name that it delivered.
func TestAForgedReportIsInNoStatementOnceTheTheftIsKnown(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		victim := w.boot(w.homes("coast", 1)[0])
		victim.run(w, 50_000, lease)
		crossing := time.Now()
		victim.run(w, 50_000, 20*time.Second)
		w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))

		w.forgeUntilReplaced(victim, checkin.Report{
			Nonce: victim.nonce, Number: 1, Crossing: victim.reply.Time.Add(crossing.Sub(victim.replied)), Dating: checkin.Dating{Era: victim.reply.Era},
			Duration: 5 * time.Second, Energy: unit.Watts(1000).For(5 * time.Second),
		})
		victim.run(w, 50_000, 4*lease)
		if s := must(w.Settle(w.ctx, 1)); s.Energy != 0 {
			w.Errorf("the home is credited with %v J", s.Energy)
		}
	})
}

// hearThief runs the home until it opens a request, and gives it a stolen node's reply.
func (d *runningHome) hearThief(w *world, reply checkin.Reply) {
	for clock := w.bench.Clock; ; time.Sleep(device.SamplePeriod) {
		d.Sample(clock.Now(), 50_000)
		if _, mark, changed := d.Unsynced(); changed {
			d.Synced(clock.Now(), mark)
		}
		if send, _ := d.Tick(clock.Now(), &d.request); send == device.SendNew {
			reply.Number, reply.Time = d.request.Number, reply.Time.Add(time.Since(d.replied))
			d.Receive(clock.Now(), 0, &reply)
			return
		}
	}
}

// Promise 9. The home answered the first dip, and not the second. A thief brings its receipt back, and names
// one era after another until the true date is crowded out. The home itself then signs the second dip's date.
func TestAThiefCannotHaveAHomeSignASavedReportForAnotherDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		victim := w.boot(w.homes("coast", 1)[0])
		victim.run(w, 50_000, lease)
		const apart = 3 * time.Minute
		first := time.Now()
		victim.run(w, 49_600, 4*time.Second)
		victim.run(w, 50_000, apart+20*time.Second)
		for _, crossing := range []time.Time{first, first.Add(apart)} {
			w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
		}

		lie := checkin.Reply{Time: victim.reply.Time.Add(apart), EpochMark: 1}
		for era := range checkin.Era(checkin.MaxOtherDates + 1) {
			lie.Era = victim.reply.Era + checkin.MaxOtherDates - era + 1
			victim.hearThief(w, lie)
		}
		lie.Era = victim.reply.Era
		victim.hearThief(w, lie)
		victim.run(w, 50_000, lease)

		answered, other := must(w.Settle(w.ctx, 1)), must(w.Settle(w.ctx, 2))
		if answered.Energy == 0 || other.Energy != 0 || victim.Backlog() > 0 {
			w.Errorf("the home is credited with %v J and %v J, and has %d unsaved reports", answered.Energy, other.Energy, victim.Backlog())
		}
	})
}

// Promises 9 and 10. A thief's time puts a report of the second dip in the first, which the home did not answer.
func TestAReportThatIsDatedAgainLeavesTheEventOfItsWrongDate(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		victim := w.boot(w.homes("coast", 1)[0])
		victim.run(w, 50_000, lease)
		const apart = 3 * time.Minute
		first := time.Now()
		victim.skew = -apart
		victim.run(w, 50_000, apart)
		victim.run(w, 49_600, 4*time.Second)
		victim.run(w, 50_000, 20*time.Second)
		for _, crossing := range []time.Time{first, first.Add(apart)} {
			w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
		}
		if s := must(w.Settle(w.ctx, 1)); s.Energy == 0 {
			w.Fatal("the thief has misplaced nothing")
		}

		victim.skew = 0
		victim.NoteDirectory(w.bench.Clock.Now(), 2)
		victim.NoteTheft(w.bench.Clock.Now(), 0)
		victim.run(w, 50_000, lease)
		if other, answered := must(w.Settle(w.ctx, 1)), must(w.Settle(w.ctx, 2)); other.Energy != 0 || answered.Energy == 0 {
			w.Errorf("the home is credited with %v J and %v J", other.Energy, answered.Energy)
		}
	})
}

// Promises 4 and 9. One request with a stolen disk's secret files empty reports under a home's next eight
// numbers. The true ones must not pass for copies of those.
func TestAReportMadeAfterAThiefWasReplacedIsSaved(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		victim := w.boot(w.homes("coast", 1)[0])
		victim.run(w, 50_000, lease)

		var forged []checkin.Report
		for number := range checkin.ReportNumber(checkin.MaxReports) {
			// The home will be told that it has filed eight, so these are the eight after those.
			forged = append(forged, checkin.Report{Nonce: victim.nonce, Number: checkin.MaxReports + number + 1, Crossing: unit.FromTime(time.Now())})
		}
		w.forgeUntilReplaced(victim, forged...)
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

// The thief does not edit the credential's terms. It enrols other equipment under the same name and
// key, with the operator's token, so that the second node confirms those terms.
func TestAStolenNodeCannotEnrolOtherEquipmentThanWasAsked(t *testing.T) {
	for name, edit := range map[string]func(*api.Applicant){
		"nothing":    func(*api.Applicant) {},
		"rating":     func(a *api.Applicant) { a.Rating = api.MinRating },
		"kind":       func(a *api.Applicant) { a.Kind = checkin.WaterHeater },
		"public key": func(a *api.Applicant) { a.PublicKey = applicants("north", 1)[0].PublicKey },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				var honest *client.Client
				honest = w.answerAsFirstNode(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
					var in api.Applications
					var enrolment api.Enrolment
					_ = json.NewDecoder(r.Body).Decode(&in)
					asked := in.Devices[0]
					edit(&in.Devices[0])
					token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
					w.ok(honest.WithToken(token).Call(r.Context(), http.MethodPost, "/v1/devices", in, &enrolment))
					enrolment.Devices[0].Applicant = asked
					_ = json.NewEncoder(out).Encode(enrolment)
				}))
				w.Prefer(0)
				_, err := w.Enroll(w.ctx, applicants("coast", 1), nil)
				if refused := err != nil && strings.Contains(err.Error(), "not to be trusted"); refused == (name == "nothing") {
					w.Errorf("the enrolment gave %v", err)
				}
			})
		})
	}
}

// Promise 5. The thief takes no part in Raft and claims to lead nothing: it only answers when it is asked for news.
// It tells each shard that another has lent it a megawatt, in a summary that no true one is ever newer than.
func TestAStolenNodesNewsLeavesNoLoanBehind(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, forge := range map[string]func(lender, borrower shard.ID) shard.Loan{
		"lent by a shard": func(lender, borrower shard.ID) shard.Loan {
			return shard.Loan{Lender: lender, Borrower: borrower, Lent: unit.Megawatt}
		},
		"lent by nobody": func(_, borrower shard.ID) shard.Loan {
			return shard.Loan{Lender: 999, Borrower: borrower, Lent: unit.Megawatt}
		},
		"given back": func(from, to shard.ID) shard.Loan {
			return shard.Loan{Lender: to, Borrower: from, Returned: share}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				shards, epoch := must(w.Capacity(w.ctx)).Shards, must(w.Cluster(w.ctx)).Epoch
				var forged []struct{ Summary shard.Summary }
				for i, from := range shards {
					loans := []shard.Loan{forge(from.ID, shards[(i+1)%len(shards)].ID)}
					summary := shard.Summary{Shard: from.ID, Index: 1 << 40, Assignment: directive.Assignment{Epoch: epoch}, Loans: loans}
					forged = append(forged, struct{ Summary shard.Summary }{summary})
				}

				w.stop(5)
				identity := must(nodedir.LoadIdentity(w.bench.Disk, nodedir.IdentityPath(folder, "n5")))
				host := w.bench.Net.Host(5)
				thief := must(mesh.New(mesh.Config{
					Credentials: identity.Credentials, Listener: must(host.Listen("127.0.1.5:1")), Dial: host.Dial, Clock: w.bench.Clock,
					Log: slog.New(slog.DiscardHandler), Removed: func(mesh.NodeID) {},
				}))
				thief.Handle("shard/news", func(context.Context, mesh.NodeID, []byte) ([]byte, error) { return cbor.Marshal(forged) })
				thief.SetPeers(identity.Topology.Nodes)
				thief.Start()
				time.Sleep(3 * time.Second)
				thief.Close()

				authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
				must(authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("x"), Replaces: "n5", Stolen: true}, w.bench.Disk, folder))
				for _, h := range homes { // their old keys are gone
					h.client = handshake.NewClient(h.Handshake(handshaketest.DeviceKey(h.Name)), handshake.Kept{})
				}
				time.Sleep(time.Second)
				w.live(homes, 4*lease)

				var held unit.Watts
				for _, h := range homes {
					held += h.plan.Curve.Watts
				}
				if held > (2*share).Percent(105) || held < (2*share).Percent(97) {
					w.Errorf("four leases after the recovery the cluster's own plans add up to %d W, of a contract of %d W", held, 2*share)
				}
			})
		})
	}
}
