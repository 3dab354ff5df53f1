package apiserver_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/quarters"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A regulator is a home that holds whatever continuous plan it is granted, and gives a part of what the line asks for.
type regulator struct {
	*home
	held    checkin.ContinuousState
	percent int
	// traced is the first second that it has yet to send.
	traced unit.UTC
}

// swaying is a grid that stays in the normal band.
func swaying(t unit.UTC) unit.Millihertz {
	return plan.Nominal + unit.Millihertz(math.Round(60*math.Sin(float64(t/1000%3600)/40)))
}

func (w *world) regulators(region string, n int) (all []*regulator) {
	for _, h := range w.homes(region, n) {
		all = append(all, &regulator{home: h, percent: 100, held: checkin.ContinuousState{Product: plan.FCRN, Offer: share, Reach: share}})
	}
	return all
}

// speak sends the seconds since it last did, and takes and acknowledges a plan.
func (w *world) speak(f *regulator, tallies ...checkin.Tally) {
	w.Helper()
	q, now := checkin.Request{Continuous: f.held, Tallies: tallies}, unit.FromTime(time.Now())/1000*1000
	var seconds []checkin.TraceSecond
	for at := f.traced; at < now && f.held.Watts > 0; at += 1000 {
		seconds = append(seconds, checkin.TraceSecond{Draw: 500 - plan.FCRN.At(f.held.Watts, swaying(at)).Percent(f.percent), Baseline: 500, Share: f.held.Watts})
	}
	q.Trace, _ = checkin.NewTrace(checkin.Moment{Era: f.era, Time: f.traced}, slices.Values(seconds), 200)
	reply := w.exchange(f.home, q)
	if f.traced = now; reply.TalliesSaved != (tallies != nil) {
		w.Fatalf("%s sent %d tallies, and got %+v", f.Name, len(tallies), reply)
	}
	if g := reply.Continuous; g.Lease > 0 {
		f.held.Version, f.held.Watts, f.held.Left = reply.Number, g.Watts, g.Lease-time.Second
		w.exchange(f.home, checkin.Request{AckOnly: true, Continuous: f.held})
		f.held.Left = max(g.Lease-12*time.Second, time.Second)
	} else {
		f.held.Version, f.held.Watts, f.held.Left = 0, 0, 0
	}
}

// regulate runs homes and a live meter until a time.
func (w *world) regulate(homes []*regulator, until time.Time) {
	w.Helper()
	reader := w.ClockReader()
	for time.Now().Before(until) {
		now := time.Now().Truncate(time.Second)
		var hz []float64
		for at := now.Add(-9 * time.Second); !at.After(now); at = at.Add(time.Second) {
			hz = append(hz, swaying(unit.FromTime(at)).Hz())
		}
		w.ok(w.PostLive(w.ctx, api.Trace{Samples: recording(now.Add(-9*time.Second), hz...), Boot: 1, Trips: reader.Read(w.ctx, time.Now)}))
		for _, f := range homes {
			w.speak(f)
		}
		time.Sleep(time.Until(now.Add(8 * time.Second)))
	}
}

// sellFCRN sells 20 kW of it in the coast, and nothing else, from the second minute of the first quarter-hour.
func (w *world) sellFCRN(length time.Duration) (quarter time.Time) {
	quarter = time.Now().Truncate(plan.Quarter)
	time.Sleep(10 * time.Second) // a meter may post nothing from before the world began
	w.ok(w.authority.Widen(w.ctx, warrant.WideningTo(plan.Envelope{LeastSustain: contract.MaxSustain, Continuous: plan.FCRN}, unit.FromTime(time.Now()))))
	c := must(w.Contract(w.ctx)).Contract
	c.Shares, c.Cut = map[string]unit.Watts{"north": 0, "coast": 0}, new(25.0)
	must(w.SetContract(w.ctx, c))
	from := quarter.Add(time.Minute)
	must(w.BookContinuous(w.ctx, []api.ContinuousSale{{From: from, To: from.Add(length), Region: "coast", Product: plan.FCRN, Share: 2 * share, Price: "60000 EUR"}}))
	return quarter
}

func (f *regulator) tally(from time.Time, length time.Duration, offered, missed unit.Watts) checkin.Tally {
	means := checkin.Means{Offered: offered, Held: 2000, OwedUp: 400, OwedDown: 300, Up: 400 - missed, Down: 300, Error: missed}
	return checkin.Tally{Number: 1, From: checkin.Moment{Era: f.era, Time: unit.FromTime(from)}, Length: length, Means: means}
}

func (w *world) recordsIn(region string, at time.Time) (shown []string) {
	for _, r := range must(w.TallyRecords(w.ctx, region, at)) {
		shown = append(shown, fmt.Sprint(r.Name, " ", r.Status, " ", int64(r.Offered)))
	}
	slices.Sort(shown)
	return shown
}

func TestAContinuousProductIsLoggedScoredRecordedAndPaid(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.regulators("coast", 3)
		quarter := w.sellFCRN(5 * time.Minute)
		w.regulate(homes, quarter.Add(6*time.Minute+20*time.Second))

		for _, s := range must(w.MeasuredLog(w.ctx, "coast", quarter.Add(2*time.Minute), quarter.Add(5*time.Minute))) {
			f := swaying(unit.FromTime(s.At))
			if s.Draw == nil || *s.Baseline != 1500 || *s.Frequency != f.Hz() || s.Sold != 2*share || math.Abs(float64(1500-*s.Draw-plan.FCRN.At(s.Covered, f))) > 30 {
				w.Fatalf("at %d mHz the log has %+v", f, s)
			}
		}
		file := must(io.ReadAll(must(w.NordicLog(w.ctx, "coast", quarter.Add(2*time.Minute), quarter.Add(3*time.Minute)))))
		if lines := strings.Fields(string(file)); len(lines) != 61 || !strings.Contains(lines[1], "T000200.000,") || !strings.Contains(lines[60], ",-0.001500,0.020") {
			w.Errorf("the Nordic file is\n%s", file)
		}
		scores := must(w.QuarterScores(w.ctx, quarter, time.Now()))
		if len(scores) != 1 || scores[0].Seconds != 300 || scores[0].Held < 260 || scores[0].Gaps > 20 || *scores[0].Error > 0.03 {
			w.Errorf("the scores are %+v", scores)
		}

		from := quarter.Add(time.Minute)
		w.speak(homes[0], homes[0].tally(from, 5*time.Minute, 3000, 0))
		w.speak(homes[0], homes[0].tally(from, 5*time.Minute, 3000, 0))
		w.speak(homes[1], homes[1].tally(from, 5*time.Minute, 3000, 400)) // which is half of what counts
		w.stop(4, 5)
		time.Sleep(10 * time.Second)
		if got := w.recordsIn("coast", quarter); !slices.Equal(got, []string{"coast-0 reported 3000", "coast-1 reported 3000", "coast-2 missing 0"}) {
			w.Errorf("the records are %q", got)
		}
		file = must(io.ReadAll(must(w.AllTallyRecords(w.ctx, "coast", quarter, time.Now()))))
		if !bytes.Contains(file, []byte(",coast-1,coast,reported,300,0,3000,2000,400,300,0,300,400,0\n")) || !bytes.Contains(file, []byte(",coast-2,coast,missing,,,,,,,,,,\n")) {
			w.Errorf("the file of records is\n%s", file)
		}

		// Five minutes of 20 kW earn 100.00 at the most.
		revenue := must(w.Month(w.ctx, thisMonth())).Revenue
		i := slices.IndexFunc(revenue, func(r api.Revenue) bool { return r.Product == "nordic-fcr-n" })
		if i < 0 || cents(revenue[i].Revenue) > 10000 || cents(revenue[i].Revenue) < 8700 || !slices.Contains(revenue[i].Caveats, "open") {
			w.Fatalf("the revenue is %+v", revenue)
		}
		if early := must(w.Earnings(w.ctx, homes[0].ID, thisMonth())); len(early.Days) > 0 || !early.Undivided {
			w.Errorf("while tallies are due, a home has earned %+v", early)
		}
		time.Sleep(time.Until(quarter.Add(quarters.Awaited + time.Second)))
		got, day := w.earned(thisMonth(), []*home{homes[0].home, homes[1].home, homes[2].home}), " coast "+quarter.UTC().Format(time.DateOnly)+" EUR"
		if whole := cents(revenue[i].Homes); got["coast-0"+day] != (4*whole+3)/6 || got["coast-1"+day] != (2*whole+3)/6 || got["coast-2"+day] != 0 {
			w.Errorf("the homes earned %v of %d", got, whole)
		}

		_, err := w.TallyRecords(w.ctx, "hill", quarter)
		w.refused(err, 422, `no region "hill"`)
		_, err = w.MeasuredLog(w.ctx, "coast", quarter.Add(-48*time.Hour), quarter)
		w.refused(err, 422, "a part at a time")
	}, inGroups)
}

func TestAHomeThatIsExcludedFromAnEventEarnsNothingForFCRNInItsHour(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.regulators("coast", 2)
		quarter := w.sellFCRN(2 * time.Minute)
		w.regulate(homes, quarter.Add(3*time.Minute+20*time.Second))
		for _, h := range homes {
			w.speak(h, h.tally(quarter.Add(time.Minute), 2*time.Minute, 600, 0))
		}
		w.dip()
		must(w.Exclude(w.ctx, 1, homes[0].ID, "its meter was bypassed"))
		time.Sleep(time.Until(quarter.Add(quarters.Awaited + time.Second)))
		got, day := w.earned(thisMonth(), []*home{homes[0].home, homes[1].home}), " coast "+quarter.UTC().Format(time.DateOnly)+" EUR"
		if got["coast-0"+day] != 0 || got["coast-1"+day] == 0 {
			w.Errorf("the homes earned %v", got)
		}
	}, inGroups)
}

// The mover sends one tally before it goes, and the other two regions later. Only the coast has sold anything.
func TestAMoversTalliesEarnInTheRegionWhereItHeldItsShare(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.regulators("coast", 3)
		quarter := w.sellFCRN(2 * time.Minute)
		w.addRegion("hill", 0)
		w.regulate(homes, quarter.Add(3*time.Minute+20*time.Second))
		first, second := quarter.Add(time.Minute), quarter.Add(2*time.Minute)
		unsent := [...]checkin.Tally{homes[0].tally(second, time.Minute, 600, 0), homes[1].tally(first, 2*time.Minute, 300, 0)}
		w.speak(homes[0], homes[0].tally(first, time.Minute, 600, 0))
		w.speak(homes[2], homes[2].tally(first, 2*time.Minute, 500, 0))
		w.move(homes[0].home, "hill")
		w.move(homes[0].home, "north")
		w.move(homes[1].home, "north")
		w.speak(homes[0], unsent[0])
		w.speak(homes[1], unsent[1])

		day := " coast " + quarter.UTC().Format(time.DateOnly) + " EUR"
		for _, wait := range []time.Duration{time.Until(quarter.Add(quarters.Awaited + time.Second)), 10 * time.Minute} { // in the state, and in the archive
			time.Sleep(wait)
			revenue := must(w.Month(w.ctx, thisMonth())).Revenue
			whole := cents(revenue[slices.IndexFunc(revenue, func(r api.Revenue) bool { return r.Product == "nordic-fcr-n" })].Homes)
			got := w.earned(thisMonth(), []*home{homes[0].home, homes[1].home, homes[2].home})
			for i, percent := range []int64{60, 15, 25} {
				if off := 100*got[homes[i].Name+day] - percent*whole; whole < 1000 || off < -100 || off > 100 || len(got) != 3 {
					w.Fatalf("the homes earned %v of %d", got, whole)
				}
			}
			file := must(io.ReadAll(must(w.AllEarnings(w.ctx, thisMonth()))))
			if days := must(w.Earnings(w.ctx, homes[0].ID, thisMonth())).Days; len(days) != 1 || bytes.Count(file, []byte(",coast-0,")) != 1 {
				w.Errorf("the mover's day is not one row: it is told %+v, and the file is\n%s", days, file)
			}
		}
	}, inGroups)
}

func TestAFleetThatStraysRaisesAnAlarmAndItsTalliesOutlastAMoveAndARestoreUntilTheyAreExported(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.regulators("coast", 3)
		quarter := w.sellFCRN(8 * time.Minute)
		homes[0].percent = 50
		w.regulate(homes, quarter.Add(8*time.Minute))
		if alarms := must(w.Alarms(w.ctx)); !slices.ContainsFunc(alarms, func(a api.Alarm) bool { return a.Code == "line_strayed" && a.Subject == "SE4" }) {
			w.Errorf("the alarms are %+v", alarms)
		}
		w.regulate(homes, quarter.Add(10*time.Minute))
		moved := homes[0].tally(quarter.Add(time.Minute), 8*time.Minute, 3000, 0)
		w.speak(homes[1], homes[1].tally(quarter.Add(time.Minute), 8*time.Minute, 2000, 0))
		w.move(homes[0].home, "north")
		w.speak(homes[0], moved)
		w.regulate(nil, quarter.Add(18*time.Minute))
		scores := must(w.QuarterScores(w.ctx, quarter, time.Now()))

		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.restore(backup.Bytes())
		want := []string{"coast-0 reported 3000", "coast-1 reported 2000", "coast-2 missing 0"}
		if coast, north := w.recordsIn("coast", quarter), w.recordsIn("north", quarter); !slices.Equal(coast, want) || north != nil {
			w.Errorf("the coast has the records %q, and the north %q", coast, north)
		}

		w.regulate(nil, time.Now().Add(20*time.Second)) // nothing is deleted by clocks that the meter has not read
		must(w.authority.SetRetention(w.ctx, time.Minute))
		export, receipt := w.exportNext()
		if got := must(fs.ReadFile(export, fmt.Sprintf("shard-%d-tallies.csv", homes[1].ID.Shard()))); !bytes.Contains(got, []byte(",480,0,2000,2000,400,300,400,300,0,0\n")) {
			w.Errorf("the export has\n%s", got)
		}
		must(w.authority.ConfirmExport(w.ctx, receipt))
		time.Sleep(time.Minute)
		_, err := w.TallyRecords(w.ctx, "coast", quarter)
		w.refused(err, 410, "exported and deleted")
		if after := must(w.QuarterScores(w.ctx, quarter, time.Now())); len(after) != 1 || *after[0].Error != *scores[0].Error || *after[0].Error < 0.04 {
			w.Errorf("the scores were %+v, and are %+v", scores, after)
		}
	}, inGroups)
}
