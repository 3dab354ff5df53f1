package check

import (
	"maps"
	"math"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file judges the books of a continuous product: promises 4, 8 and 10, for each quarter-hour in place of each event.

const (
	quarter = 15 * time.Minute
	// quarterEdge is how far a cluster's clock may be from the meter's before its tallies are unplaced.
	quarterEdge = 4 * time.Second
	// logWithin is how early or late a second of the measured log may be: its date's doubt, and the second itself.
	logWithin = 3 * time.Second
	// logRounding is the worst for one home: a trace has draw and baseline each to the nearest 10 W.
	// It is allowed for up to lastHomes, as when a sale ends.
	logRounding, lastHomes = 10, 3
	// scoreWithin is how far a score may be from the true error, as a part of the sale.
	scoreWithin = 0.01
	// talliesWithin is how long a connected home in a small fleet may keep a tally: its turn comes each minute, and then its check-in.
	talliesWithin = 2*time.Minute + afterCut
	// In a larger one, turns come tallyPace apart for each home of a shard, and at least each hour.
	tallyPace = 72 * time.Millisecond
)

// quarterEnergy is in joules, upwards and downwards, over the homes whose records must be whole.
type quarterEnergy struct {
	recorded, given [2]float64
	// doubt is what the quarter-hour's edges can explain.
	doubt float64
	homes int
}

// rounding returns the joules by which some homes' means, in whole watts, may be off together. Each is off by up to half a watt,
// and by a quarter on average. A few may be over that average, by up to four standard deviations of their sum.
func rounding(homes int) float64 {
	n := float64(homes)
	return quarter.Seconds() * min(n/2, max(n/4, 4*math.Sqrt(n/12)))
}

// talliesTake returns how long a connected home may keep a tally. No shard has more homes than its region.
func talliesTake(regions []history.Region) time.Duration {
	turn := time.Minute
	for _, r := range regions {
		turn = max(turn, time.Duration(r.Devices)*tallyPace)
	}
	return talliesWithin - time.Minute + min(turn, time.Hour)
}

// quarterOf returns the quarter-hour that holds a time.
func (w *world) quarterOf(t time.Duration) span {
	from := t - time.Duration(w.Zero.Add(t))%quarter
	return span{from, from + quarter}
}

func (w *world) struckBy(kinds ...string) bool {
	return slices.ContainsFunc(w.Faults, func(f history.Fault) bool { return slices.Contains(kinds, f.Do) })
}

// misdated reports whether a fault may have parted the cluster's clock from the meter's, or kept the meter from reading it.
func (w *world) misdated() bool { return w.struckBy("clock", "meter", "reboot_meter", "meddle") }

func (f *lineFleet) sortRecords() {
	f.records, f.energies = map[uint64][]history.QuarterRecord{}, map[time.Duration]*quarterEnergy{}
	for _, r := range f.books.Quarters.Records {
		f.records[r.Device] = append(f.records[r.Device], r)
		f.figures.Records++
		f.figures.Missing += count(r.Status == "missing")
		f.figures.Unplaced += count(r.Status == "unplaced")
	}
}

// takeRecords returns a device's records, by when their quarter-hours begin.
func (f *lineFleet) takeRecords(device uint64) map[time.Duration][]history.QuarterRecord {
	f.mu.Lock()
	defer f.mu.Unlock()
	own := map[time.Duration][]history.QuarterRecord{}
	for _, r := range f.records[device] {
		own[f.sinceZero(int64(r.From))] = append(own[f.sinceZero(int64(r.From))], r)
	}
	delete(f.records, device)
	return own
}

func (d *device) checkLiarsQuarters(records map[time.Duration][]history.QuarterRecord) {
	for _, from := range slices.Sorted(maps.Keys(records)) {
		own := records[from]
		r := own[0]
		if d.findings.Contained.Checked++; len(own) > 1 || max(r.Up, -r.Up, r.Down, -r.Down) > d.life.Rating || r.Length > int(quarter.Seconds()) {
			d.breaks(&d.findings.Contained, from, "lies, and has %+v for one quarter-hour, with a rating of %d W", own, d.life.Rating)
		}
	}
}

// checkRecords judges an honest home's record of each quarter-hour of the run.
func (f *lineFleet) checkRecords(h *lineHome, records map[time.Duration][]history.QuarterRecord) {
	promise := &h.findings.Settlement
	for q := f.quarterOf(f.totals.start); q.from < f.Duration; q = (span{q.to, q.to + quarter}) {
		own, due := records[q.from], h.talliesDue(q)
		// A plan with no lease ends a share, and is never named. A home that lost power did not give its share up.
		inside := span{q.from + quarterEdge, min(q.to, f.Duration) - quarterEdge}
		shared := h.acked.most(inside) > 0 && (h.held.most(inside) > 0 || len(h.outages) > 0)
		saved, tallies := h.secondsIn(h.saved, q)
		sent, _ := h.secondsIn(h.sent, q)
		if f.struckBy("clock") { // only its energy then shows which quarter-hour a tally belongs to
			saved, sent = 0, math.MaxInt
		}
		switch promise.Checked++; {
		case len(own) > 1, len(own) == 0 && (saved > 0 || shared && due && !f.misdated()):
			h.breaks(promise, q.from, "has %d records of the quarter-hour, of which %d s of tallies were saved", len(own), saved)
		case len(own) == 0:
		case own[0].Status == "unplaced":
			if !f.misdated() {
				h.breaks(promise, q.from, "its quarter-hour is unplaced, though every clock was right")
			}
		case own[0].Length < min(saved, int(quarter.Seconds()))-tallies || own[0].Length > sent:
			h.breaks(promise, q.from, "its quarter-hour is %s with %d s, though it sent %d s of tallies and was told that %d s were saved", own[0].Status, own[0].Length, sent, saved)
		case !due || slices.ContainsFunc(h.outages, func(t time.Duration) bool { return t >= q.from }):
			h.findings.Energy.cannotJudge("a home had yet to send a quarter-hour's tallies, or lost power before it did")
		case own[0].Status != "reported":
			h.breaks(promise, q.from, "its quarter-hour is %s, though it kept its power and has long been connected", own[0].Status)
		default:
			f.addEnergy(h, q, own[0])
		}
	}
}

func (h *lineHome) secondsIn(tallies map[history.Tally]int, q span) (seconds, n int) {
	for t, length := range tallies {
		if q.has(h.sinceZero(int64(t.From))) {
			seconds, n = seconds+length, n+1
		}
	}
	return seconds, n
}

// talliesDue reports whether the home has had time, with no fault in force, to send all its tallies of a quarter-hour.
func (h *lineHome) talliesDue(q span) bool {
	from := q.from
	for s, valid := range h.leased.each {
		if valid > 0 && s.meets(q) {
			from = min(s.to, q.to)
		}
	}
	for _, fault := range h.Faults {
		from = max(from, h.lasting(fault).to)
	}
	regions := h.Regions
	if len(h.Moves) == 0 {
		regions = regions[h.life.Region:][:1]
	}
	return from+talliesTake(regions) <= min(h.until, h.Duration)
}

// addEnergy sets a record beside what the home truly gave while its line asked for power each way.
func (f *lineFleet) addEnergy(h *lineHome, q span, r history.QuarterRecord) {
	var given [2]float64
	for s, watts := range h.gives.each {
		if s.meets(q) {
			joules := float64(watts) * (min(s.to, q.to) - max(s.from, q.from)).Seconds()
			if asked := h.asked.most(span{s.from, s.from}); asked > 0 {
				given[0] += joules
			} else if asked < 0 {
				given[1] -= joules
			}
		}
	}
	var doubt float64
	for _, edge := range []time.Duration{q.from, q.to} {
		least, most := h.gives.extremes(span{edge, edge}.widened(quarterEdge))
		doubt += float64(max(most, -least)) * max(time.Second, quarterEdge*time.Duration(count(f.misdated()))).Seconds()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.energies[q.from] == nil {
		f.energies[q.from] = new(quarterEnergy)
	}
	e := f.energies[q.from]
	e.doubt, e.homes = e.doubt+doubt, e.homes+1
	for way, mean := range []float64{float64(r.Up), float64(r.Down)} {
		e.recorded[way] += mean * quarter.Seconds()
		e.given[way] += given[way]
	}
}

func (f *lineFleet) checkQuarters() {
	f.found.Settlement.judge(len(f.records) == 0, "%d devices that do not exist have records of quarter-hours", len(f.records))
	for _, from := range slices.Sorted(maps.Keys(f.energies)) {
		e := f.energies[from]
		for way, name := range []string{"upwards", "downwards"} {
			f.found.Energy.judge(math.Abs(e.recorded[way]-e.given[way]) <= energyWithin*math.Abs(e.given[way])+e.doubt+rounding(e.homes),
				"the quarter-hour from %s is recorded with %.0f J %s, and its honest homes gave %.0f J", seconds(from), e.recorded[way], name, e.given[way])
			f.figures.RecordedJ += e.recorded[way]
			f.figures.GivenJ += e.given[way]
		}
	}
	f.checkScores()
}

// checkScores demands that a quarter-hour with few gaps has the error that the fleet truly had.
func (f *lineFleet) checkScores() {
	for _, score := range f.books.Quarters.Scores {
		from := f.sinceZero(int64(score.From))
		if score.Error == nil || score.Group != "" || slices.ContainsFunc(f.Regions, func(r history.Region) bool { return r.Group != "" }) {
			continue
		}
		var least, most, owed, n float64
		for t := max(from, 0) + time.Second/2; t < from+quarter; t += time.Second {
			sold, _ := f.sold(fleetWide, span{t, t})
			if t >= f.Duration && sold > 0 {
				n = 0 // homes were no longer watched
				break
			}
			if sold > 0 {
				least, most, owed, n = least+sold*f.distance(t, logWithin, sold), most+sold*f.distance(t, 0, sold), owed+sold, n+1
			}
		}
		if n == 0 || float64(score.Gaps) > n/100 {
			f.found.Energy.cannotJudge("a quarter-hour's score has gaps, or outlasts the run")
			continue
		}
		f.figures.Scores++
		doubt := scoreWithin + 2*f.liars(fleetWide)*n/owed
		f.found.Energy.judge(between{least/owed - doubt, most/owed + doubt}.has(*score.Error),
			"the quarter-hour from %s is scored with an error of %.2f%%, and it was %.2f to %.2f%%", seconds(from), 100**score.Error, 100*least/owed, 100*most/owed)
	}
}

// checkLogs judges each second that is no gap. A home whose readings it lacks may have given its whole share.
func (f *lineFleet) checkLogs() {
	for region, log := range f.books.Quarters.Logs {
		for _, s := range log {
			t := f.sinceZero(int64(s.At))
			around := span{t, t + time.Second}.widened(logWithin)
			if around.to >= f.Duration {
				continue
			}
			_, armed := f.over(region, around, acked)
			f.found.Capacity.judge(float64(s.Armed) <= armed+f.liars(region), "the log of %s has %d W armed at %s, and its acknowledged, unexpired plans came to %.0f W at most",
				f.name(region), s.Armed, seconds(t), armed)
			least, most := f.over(region, around, gives)
			_, plans := f.over(region, around, inForce)
			_, homes := f.over(region, around, leased)
			doubt := max(energyWithin*plans, logRounding*min(homes, lastHomes)) + max(plans-float64(s.Covered), 0) + 3*f.liars(region)
			f.found.Energy.judge(least-doubt <= float64(s.Gives) && float64(s.Gives) <= most+doubt, "the log of %s has %d W at %s, and its homes gave %.0f to %.0f W",
				f.name(region), s.Gives, seconds(t), least, most)
		}
	}
}
