package apiserver_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// In each of these tests the cluster cannot know the truth, and must say so.

func (w *world) demandWarning(code, words string) {
	w.Helper()
	all := must(w.Cluster(w.ctx)).Warnings
	if !slices.ContainsFunc(all, func(x api.Warning) bool { return x.Code == code && strings.Contains(x.Message, words) }) {
		w.Errorf("no warning says %q: %+v", words, all)
	}
}

// Clocks that were a day slow, and clocks that stood for a day without power, write the same log.
func TestArmedTimeFromBeforeEveryNodeRebootedSaysWhichClockItTrusted(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(-day)
		homes := w.armedFleet()
		w.live(homes, lease)
		w.restartWithClocksMoved(0)
		w.live(homes, 10*time.Second)
		w.bench.Clock.Jump(day)
		w.live(homes, 20*time.Second)
		armed := slices.DeleteFunc(must(w.Availability(w.ctx, time.Now().Add(-2*day), time.Now().Add(-2*time.Hour))), func(h api.HalfHour) bool { return h.Mean == 0 })
		if len(armed) == 0 || slices.ContainsFunc(armed, func(h api.HalfHour) bool { return h.Clock != "wall" }) {
			w.Errorf("on the wrong day there is %+v", armed)
		}
	})
}

// With no live meter, clocks that are all an hour fast are as good as right ones, and a block begins by them.
func TestWithNoLiveMeterTheStatusSaysThatNothingChecksTheClocks(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.armedFleet()
		w.restartWithClocksMoved(time.Hour)
		time.Sleep(10 * time.Second)
		w.demandWarning("meter_silent", "there is no live meter, so it records no event by itself, and nothing checks the clocks by which blocks begin")
	})
}

// The recording holds one of two like dips, and is out by the time between them. A right one would give the same data.
func TestAStatementOfAnImportSaysWhichClockItTrusted(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes, recorded := w.armedFleet(), w.dip()
		time.Sleep(time.Minute)
		for _, h := range homes {
			w.checkIn(h, h.report(1, recorded), h.report(2, recorded.Add(time.Minute)))
		}
		for trust, want := range map[string]string{api.TrustWall: "wall", api.TrustMeter: "recording"} {
			w.ok(w.authority.TrustClock(w.ctx, trust))
			if got := must(w.Settle(w.ctx, 1)).Clock; got != want {
				w.Errorf("trusting %s, its clock is %q", trust, got)
			}
		}
	})
}

func TestADipThatTheMeterCouldNotDateIsAnAlarm(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.token("meter", "meter").PostLive(w.ctx, api.Trace{Boot: 1, Samples: recording(time.Now(), 50), HoldsRefused: true}))
		time.Sleep(2 * time.Second)
		w.demandWarning("meter_dip_refused", "holds a dip that could not be dated, so it may have no event")
		w.await("it is an alarm", func() bool {
			return slices.ContainsFunc(must(w.Alarms(w.ctx)), func(a api.Alarm) bool { return a.Code == "meter_dip_refused" })
		})
	})
}

// The home's disk was full, so one report is of several dips.
func TestAMergedReportLeavesItsRecordUnplacedAndIsListed(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h, crossing := w.armedFleet()[0], w.dip()
		merged := checkin.Report{Number: 1, Merged: 2, Duration: 10 * time.Second, Energy: 5000 * unit.Joule}
		merged.Dating.NotBefore.Time = unit.FromTime(crossing.Add(-time.Second))
		w.checkIn(h, merged)
		var records strings.Builder
		w.ok(w.Export(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision, client.RecordsCSV, &records))
		if strings.Count(records.String(), ",unplaced,") != 1 {
			w.Errorf("the records are %s", &records)
		}
		strays := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations
		if len(strays) != 1 || strays[0].Stray != "merged" || strays[0].Energy != 5000 {
			w.Errorf("the strays are %+v", strays)
		}
	})
}
