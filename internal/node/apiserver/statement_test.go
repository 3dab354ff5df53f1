package apiserver_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// dip lets an event of 5 s pass, posts its trace, and returns its crossing.
func (w *world) dip() time.Time {
	start := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(14 * time.Second)
	var samples []api.Sample
	for second, hz := range []float64{50, 50, 50, 50, 50, 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50} {
		samples = append(samples, api.Sample{Time: start.Add(time.Duration(second-5) * time.Second), Hz: hz})
	}
	w.ok(w.PostMeter(w.ctx, slices.DeleteFunc(samples, func(s api.Sample) bool { return s.Time.Year() < 2000 }))) // when virtual time begins
	return start.Add(time.Second)
}

func (h *home) report(number checkin.ReportNumber, crossing time.Time) checkin.Report {
	r := checkin.Report{Number: number, Version: h.plan.Version, Curve: h.plan.Curve, Duration: 5 * time.Second, Energy: h.plan.Curve.Watts.For(5 * time.Second)}
	r.Power = []checkin.Breakpoint{{After: 300 * time.Millisecond}, {After: 600 * time.Millisecond, Watts: h.plan.Curve.Watts}}
	if !crossing.IsZero() {
		r.Crossing = unit.FromTime(crossing)
		r.Dating.Era = h.era
	}
	return r
}

func (w *world) export(c *client.Client, revision int, file client.File) string {
	w.Helper()
	var b bytes.Buffer
	w.ok(c.Export(w.ctx, 1, revision, file, &b))
	return b.String()
}

func TestALateReportMakesARevisionAndNeverASecondRecord(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		late, later, lost := homes[0], homes[1], homes[2]
		for _, h := range homes[3:] {
			w.checkIn(h, h.report(1, crossing))
		}
		tooShort := lost.report(1, time.Time{})
		tooShort.Duration = 2 * time.Second
		w.checkIn(lost, tooShort, lost.report(2, crossing.Add(-time.Minute)))

		var draft api.Statement
		w.ok(w.Call(w.ctx, http.MethodGet, "/v1/events/1/statements/draft", nil, &draft))
		if events := must(w.Events(w.ctx)); draft.Revision != 0 || draft.Missing != 2 || draft.Unplaced != 1 || events[0].State != "unsettled" {
			w.Errorf("the draft is %+v, and the events %+v", draft, events)
		}
		first := must(w.Settle(w.ctx, 1))
		if again := must(w.At(1).Settle(w.ctx, 1)); first.Records != 9 || first.Missing != 2 || first.Share != 2*share || again.Revision != 1 {
			w.Errorf("settling gave %+v, and again %+v", first, again)
		}
		files := map[client.File]string{client.RecordsCSV: "", client.RecordsParquet: "", client.SeriesCSV: ""}
		for file := range files {
			files[file] = w.export(w.Client, 1, file)
		}

		w.checkIn(late, late.report(1, crossing))
		w.ok(w.authority.Revoke(w.ctx, homes[4].ID))
		w.homes("coast", 4)
		second := must(w.Settle(w.ctx, 1))
		if second.Revision != 2 || second.Records != 9 || second.Missing != 1 || strings.Count(w.export(w.Client, 2, client.RecordsCSV), late.ID.String()) != 1 {
			w.Errorf("after a late report the statement is %+v", second)
		}
		_, err := w.CloseStatement(w.ctx, 1, 1)
		w.refused(err, 409, "only the latest")
		must(w.CloseStatement(w.ctx, 1, 2))
		w.checkIn(later, later.report(1, crossing))
		if final := must(w.Settle(w.ctx, 1)); !final.Closed || final.Revision != 2 || final.Missing != 1 {
			w.Errorf("a closed statement became %+v", final)
		}

		var strays []string
		for _, a := range must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations {
			strays = append(strays, fmt.Sprint(a.Stray, " ", a.Device))
		}
		slices.Sort(strays)
		if !slices.Equal(strays, []string{"late " + later.ID.String(), "no_event " + lost.ID.String(), "no_event " + lost.ID.String()}) {
			w.Errorf("strays = %q", strays)
		}
		if own := must(w.Activations(w.ctx, late.ID)); len(own) != 1 || own[0].Event != 1 || own[0].Stray != "" {
			w.Errorf("activations = %+v", own)
		}

		// Other leaders now read other disks, and one of those was empty.
		w.stop(1, 2, 3, 4, 5)
		w.ok(w.bench.Disk.RemoveAll(folder + "/n2/data"))
		for id := range topology.NodeID(5) {
			w.start(id + 1)
		}
		w.awaitHealth()
		w.stop(1, 3)
		for file, want := range files {
			for _, i := range []int{1, 3, 4} {
				if got := w.export(w.At(i), 1, file); got != want {
					w.Errorf("node %d gives other bytes for %s of revision 1:\n%s\nwant:\n%s", i+1, file, got, want)
				}
			}
		}
	})
}

func TestAStatementThatLacksAShardSaysSo(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		w.homes("north", 6)
		w.homes("coast", 3)
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall)) // so that the homes are known to have been enrolled
		w.dip()
		// These are three of shard 1's nodes, and two at most of the fleet group's.
		down := []topology.NodeID{6, 7, 8}
		outage := func() { w.stop(down...) }
		recovery := func() {
			for _, id := range down {
				w.start(id)
			}
			w.awaitHealth()
		}

		outage()
		partial := must(w.Settle(w.ctx, 1))
		if !slices.Contains(partial.Lacking, shard.ID(1)) || partial.Records >= 9 {
			w.Fatalf("without shard 1 the statement is %+v", partial)
		}
		if resp, _ := w.request(http.MethodGet, "/v1/events/1/statements/1/records.csv", w.profile.Token, nil); resp.Header.Get("Prearm-Lacking-Shard") != "1" {
			w.Errorf("the file does not say what it lacks: %v", resp.Header)
		}
		_, err := w.CloseStatement(w.ctx, 1, 1)
		w.refused(err, 409, "lacks shards [1")

		recovery()
		if whole := must(w.Settle(w.ctx, 1)); whole.Revision != 2 || whole.Records != 9 || len(whole.Lacking) != 0 {
			w.Errorf("with it back the statement is %+v", whole)
		}

		outage()
		_, err = w.Settle(w.ctx, 1)
		w.refused(err, 409, "when every shard can be heard")
		var b bytes.Buffer
		w.refused(w.At(0).Export(w.ctx, 1, 2, client.RecordsCSV, &b), 503, "reports of shard 1")
	})
}

func TestAnExportGivesWayToAStorm(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		w.dip()
		must(w.Settle(w.ctx, 1))
		for _, responding := range []bool{true, false} {
			w.exchange(h, checkin.Request{Frozen: responding})
			time.Sleep(2 * time.Second)
			began := time.Now()
			w.export(w.Client, 1, client.RecordsCSV)
			if took := time.Since(began); responding && took < 3*time.Second || !responding && took > time.Second {
				w.Errorf("with a device responding (%v), three shards took %v", responding, took)
			}
		}
	})
}

func TestBadSamplesAreRefusedWhole(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		now := time.Now()
		good := api.Sample{Time: now, Hz: 49.5}
		for reason, bad := range map[string]api.Sample{
			"no grid's frequency": {Time: now.Add(time.Second), Hz: 49_500},
			"is not after":        {Time: now, Hz: 50},
			"in the future":       {Time: now.Add(time.Hour), Hz: 50},
			"too long ago":        {Hz: 50},
		} {
			w.refused(w.PostMeter(w.ctx, []api.Sample{good, bad}), 422, reason)
		}
		_, err := w.Settle(w.ctx, 1)
		w.refused(err, 404, "there is no event 1")
	})
}

func TestAQuietYearOfStraysTakesFewReads(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h, now := w.armedFleet()[0], time.Now()
		w.checkIn(h, h.report(1, now.Add(-200*day)), h.report(2, now.Add(-time.Hour)))
		began := time.Now()
		strays := must(w.Strays(w.ctx, now.Add(-365*day), now))
		if took := time.Since(began); strays.Total != 2 || took > time.Second {
			w.Errorf("%d strays took %v of virtual time, in which a read takes one commit", strays.Total, took)
		}
	})
}

// Promise 8. Each part counts its points' times from the crossing, and nothing makes one part's
// times follow the last one's. So a joined report might cover the same seconds again and again.
func TestOneHomesPartsAddNoMoreThanItsRatingToTheFleetsPower(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const parts = 300
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		liar, honest := homes[0], homes[1:]
		for _, h := range honest {
			w.checkIn(h, h.report(1, crossing))
		}
		without := must(w.Settle(w.ctx, 1))

		report := liar.report(1, crossing)
		report.Power = []checkin.Breakpoint{{Watts: liar.Rating}, {After: report.Duration, Watts: liar.Rating}}
		for range parts {
			part := report
			part.Partial = true
			if reply := w.exchange(liar, checkin.Request{Part: &part}); !reply.PartSaved {
				break // refusing it is one right answer
			}
			report.Skipped += len(part.Power)
			time.Sleep(200 * time.Millisecond) // within the gateway's limit for one device
		}
		w.checkIn(liar, report)

		with := must(w.Settle(w.ctx, 1))
		w.Logf("the liar is rated %d W, and its breaches are %v", liar.Rating, must(w.Device(w.ctx, liar.ID)).Breaches)
		if added := with.Peak - without.Peak; added > liar.Rating {
			w.Errorf("one home of %d W added %d W to the fleet's power, and moved the score's error from %.2f to %.2f of the contract",
				liar.Rating, added, without.Score.Error, with.Score.Error)
		}
	})
}

func TestANodeDoesNotServeTheSeriesOfARevisionThatWasLost(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 7, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		var seats []topology.NodeID
		for _, seat := range must(w.Cluster(w.ctx)).Groups[0].Seats {
			seats = append(seats, topology.NodeID(seat.Node))
		}
		seatless := topology.NodeID(1)
		for slices.Contains(seats, seatless) {
			seatless++
		}
		reader := w.At(int(seatless) - 1)

		w.stop(seats[:2]...)
		time.Sleep(3 * time.Second)
		lostName := must(reader.Settle(w.ctx, 1)).Name
		lost := w.export(reader, 1, client.SeriesCSV)
		w.stop(seats[2:]...)
		for i, id := range seats {
			if i >= 2 {
				w.ok(w.bench.Disk.RemoveAll(nodedir.DataPath(folder, fmt.Sprint("n", id))))
			}
			w.start(id)
		}
		time.Sleep(6 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(10 * time.Second)
		w.confirm()

		if s := must(w.Exclude(w.ctx, 1, homes[0].ID, "it lied")); s.Revision != 1 {
			w.Fatalf("revision 1 was not lost: %+v", s)
		}
		if series := w.export(reader, 1, client.SeriesCSV); series == lost {
			w.Error("the series is that of the revision that was lost")
		}
		const byName = "/v1/events/1/statements/"
		w.refused(w.Call(w.ctx, http.MethodGet, byName+lostName, nil, nil), http.StatusNotFound, "forgotten")
		w.ok(w.Call(w.ctx, http.MethodGet, byName+must(w.Statements(w.ctx, 1))[0].Name, nil, nil))
	})
}

func TestAStatementSaysHowMuchOfItsPowerIsEstimated(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		for _, h := range homes {
			report := h.report(1, crossing)
			report.Power = append(report.Power, checkin.Breakpoint{After: report.Duration})
			report.Flatten()
			w.checkIn(h, report)
		}
		if statement := must(w.Settle(w.ctx, 1)); statement.Estimated == 0 || statement.Estimated < statement.Peak {
			w.Errorf("all of %d W is a mean, and the statement says %d W", statement.Peak, statement.Estimated)
		}
		_, err := w.CloseStatement(w.ctx, 1, 1)
		w.refused(err, 409, "only their mean power")
		must(w.CloseDespiteGap(w.ctx, 1, 1, "the buyer agrees"))
		audit := must(w.Audit(w.ctx, 0))
		if last := audit[len(audit)-1].Action; !strings.Contains(last, "estimated (the buyer agrees)") {
			w.Errorf("the audit log ends with %q", last)
		}
	})
}
