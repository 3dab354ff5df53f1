package apiserver_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// Line 562. The tally is saved, and has yet to reach the archive.
func TestATallyThatIsCalledExportedIsInTheExport(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "R4005", "the export lacks it") {
		return
	}
	inWorld(t, 5, func(w *world) {
		homes := w.regulators("coast", 1)
		quarter := w.sellFCRN(20 * time.Second)
		w.regulate(homes, quarter.Add(90*time.Second))
		w.speak(homes[0], homes[0].tally(quarter.Add(time.Minute), 20*time.Second, 100, 0))
		w.regulate(nil, quarter.Add(145*time.Second))
		must(w.authority.SetRetention(w.ctx, time.Minute))
		export, receipt := w.exportNext()
		must(w.authority.ConfirmExport(w.ctx, receipt))
		time.Sleep(5 * time.Second)
		file, _ := fs.ReadFile(export, fmt.Sprintf("shard-%d-tallies.csv", homes[0].ID.Shard())) // it may have none
		if _, err := w.TallyRecords(w.ctx, "coast", quarter); err != nil && strings.Contains(err.Error(), "exported and deleted") && !bytes.Contains(file, []byte(homes[0].ID.String())) {
			w.Error("a tally is said to be exported and deleted, and the export lacks it")
		}
	}, inGroups)
}

// Promise 4. The sale is booked before the backup, and held after it.
func TestFCRNThatWasHeldInForgottenTimeEarnsOnceItsTalliesAreBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "K3006", "has earned nothing") {
		return
	}
	inWorld(t, 5, func(w *world) {
		homes := w.regulators("coast", 2)
		quarter := w.sellFCRN(30 * time.Second)
		w.regulate(homes, quarter.Add(30*time.Second))
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.regulate(homes, quarter.Add(100*time.Second))
		first, second := homes[0].tally(quarter.Add(time.Minute), 30*time.Second, 300, 0), homes[1].tally(quarter.Add(time.Minute), 30*time.Second, 300, 0)
		w.restore(backup.Bytes())
		time.Sleep(10 * time.Second)
		w.confirm()
		w.regulate(nil, time.Now().Add(16*time.Second))
		w.speak(homes[0], first)
		w.speak(homes[1], second)
		revenue := must(w.Month(w.ctx, thisMonth())).Revenue
		if !slices.ContainsFunc(revenue, func(r api.Revenue) bool { return r.Product == "nordic-fcr-n" && r.Payable > 0 }) {
			w.Errorf("the sale has earned nothing: %+v", revenue)
		}
	}, inGroups)
}

// Promise 6. Only the first three disks had the revocation, and the first is put back from an older copy.
func TestADecisionLosesNoConfirmedChangeUnlessALossIsAccepted(t *testing.T) {
	if known.Bug(t, "N400", "the revoked token is honoured again") {
		return
	}
	inWorld(t, 5, func(w *world) {
		stolen := w.with(w.loseARevocation())
		w.stop(4, 5)
		for _, id := range []topology.NodeID{1, 4, 5} {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		if _, err := w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n2", "n3"}}); err != nil {
			w.Log(err)
			return
		}
		time.Sleep(20 * time.Second)
		if w.whoami(stolen) == nil {
			w.Error("the revoked token is honoured again")
		}
	})
}

// Promise 10. The homes report a dip, for which a stolen token has posted calm.
func TestAnHourWhoseDipWasHiddenIsNotPaidAsCalm(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "S10", "is payable") {
		return
	}
	inWorld(t, 5, func(w *world) {
		homes, thief := w.armedFleet(), w.token("stolen", "meter")
		from := time.Now()
		time.Sleep(25 * time.Second)
		w.ok(thief.PostMeter(w.ctx, recording(from, steady(50, 25)...)))
		for _, h := range homes {
			w.checkIn(h, h.report(1, from.Add(5*time.Second)))
		}
		time.Sleep(time.Minute)
		for _, h := range must(w.Month(w.ctx, thisMonth())).Hours {
			if h.Payable != nil && *h.Payable > 0 {
				w.Errorf("%s's hour is payable: %+v", h.Region, h)
			}
		}
	})
}

// Promise 10. The meter was 20 s fast in the dip, and says by how much it has since been set.
func TestADipLosesTheErrorOfAMeterThatWasSet(t *testing.T) {
	if known.Bug(t, "B1493", "the dip is still dated 20s late") {
		return
	}
	inWorld(t, 5, func(w *world) {
		const fast, set = 20 * time.Second, 12
		w.ok(w.authority.TrustClock(w.ctx, api.TrustMeter))
		trace, reader := recording(time.Now().Add(time.Second), slices.Concat(steady(50, 5), []float64{49.8, 49.6, 49.6, 49.6, 49.8}, steady(50, 45))...), w.ClockReader()
		w.postLive(trace[:set], fast, func(int) uint64 { return 1 })
		for _, sample := range trace[set:] {
			time.Sleep(time.Until(sample.Time))
			post := api.Trace{Boot: 1, Stepped: -fast.Milliseconds(), Samples: []api.Sample{sample}, Trips: reader.Read(w.ctx, time.Now)}
			_ = w.PostLive(w.ctx, post) // calm is refused until the clock has caught up with the trace
		}
		if late := must(w.Events(w.ctx))[0].Crossing.Sub(trace[5].Time).Round(5 * time.Second); late != 0 {
			w.Errorf("the dip is still dated %v late", late)
		}
	})
}

// A strict client throws at a field that a later release has added.
func TestAnAnswersSchemaAllowsNewFields(t *testing.T) {
	if known.Bug(t, "P3614", "forbids new fields") {
		return
	}
	var spec struct {
		Components struct {
			Schemas map[string]struct{ AdditionalProperties any }
		}
	}
	if err := json.Unmarshal(must(os.ReadFile("../../../docs/openapi.json")), &spec); err != nil {
		t.Fatal(err)
	}
	if spec.Components.Schemas["Capacity"].AdditionalProperties == false {
		t.Error("the schema of GET /v1/capacity forbids new fields")
	}
}
