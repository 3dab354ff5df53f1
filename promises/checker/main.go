// Checker judges a prearm run from DIR/history/ alone. It shares no code with prearm.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

const ms, tick, second = int64(1e6), int64(1e7), int64(1e9)

// The sums over a region's devices, in watts.
const (
	acknowledged = iota // the share of the latest plan named in a request, while its lease lasts
	armed               // the same, but no more than the plan that is held, with power on
	deliverable         // the held, valid share, but no more than the home can hold
	unspent             // deliverable, less what is being delivered already
	fallbackOnly        // what devices without a valid plan would give at 49.5 Hz
	delivering
	responding       // the same, within an activation only
	inForce          // the held, valid share, or the setpoint of a response that began under a plan
	reserveAtTrigger // what a dip to just under the trigger would get under valid plans, within the owners' limits
	reserveInFull    // the same, at the end of the curve
	forgiven         // the ratings of liars, and of the homes that a cut of only some has struck
	sums
)

// A series is a sum, exact at every step. It holds changes until it is integrated.
type series struct {
	from, step int64
	v          []int64
}

func (s series) index(t int64) int {
	return int(min(max((t-s.from+s.step-1)/s.step, 0), int64(len(s.v)-1)))
}
func (s series) at(t int64) int64 { return s.v[s.index(t)] }
func (s series) add(t, change int64) {
	if change != 0 {
		atomic.AddInt64(&s.v[s.index(t)], change)
	}
}

var shown int

type span struct{ from, to int64 }

type world struct {
	runFile
	lag        int64     // of the slowest host
	margin     float64   // how far under a level the truth must be before a noisy reading must be too
	hz, high   []float64 // each tick: the true frequency, and the lowest level that binds
	low        []int     // how many earlier ticks have high under the trigger
	dips       []span    // from under 49.8 Hz until back through 49.85 Hz
	events     []span    // the dips' whole stays under 49.85 Hz, merged if under 5 s apart
	sum        [sums][]series
	timed      []span         // in which a timed product must be given
	contracts  []change       // the first, too
	endurance  map[form]int64 // of each timed product
	parts      []part
	byLevel    [][levels]series // the fleet's plans in force, for each part
	outlasting [][]series       // for each change and region: the responses that began before its one lease was over
	given      map[form]series  // what homes with sound sensors truly gave under each product's plans
	outlasted  []outlasted
	requests   series
	disks      map[[2]int64]int
	syncs      map[[2]int64][]int64 // when each node first synced a report; nil if nobody watched
	statements []map[int64][]row
	clueless   bool    // nodes lost their monotonic clocks, in a run in which the meter failed too
	patient    bool    // a change's lease is counted from its confirmation, however late
	largest    []int64 // each region's highest rating

	line continuous

	mu            sync.Mutex
	broken        map[string]int
	seen          map[int64]bool
	acts          []*activation
	actTimes      []int64
	saved, lapsed int64
	energy        []energy // for each event
	tally         map[string]int64
}

// energy is in joules, over honest homes.
type energy struct {
	settled, recorded float64 // of the records that hold a report: what they say, and what their homes delivered
	delivered         float64 // by all homes, whatever their records hold
}

func (w *world) note(what string) { w.locked(func() { w.tally[what]++ }) }

func seconds(t int64) float64 { return float64(t) / 1e9 }
func mw(w int64) float64      { return math.Round(float64(w)/1e3) / 1e3 }
func count(b bool) (n int64) {
	if b {
		n = 1
	}
	return n
}

func (w *world) locked(do func()) { w.mu.Lock(); do(); w.mu.Unlock() }
func (w *world) fail(rule, format string, args ...any) {
	w.locked(func() {
		if w.broken[rule]++; w.broken[rule] <= shown {
			fmt.Printf("%s: %s\n", rule, fmt.Sprintf(format, args...))
		}
	})
}

// score returns how far the power by which the fleet was scored lay under and over all that honest homes gave around then.
// That fails a run only if every home was honest, kept its power and its disk, and had its reports saved.
func (w *world) score(settlement settlementFile, contract int64) (worst [2]float64) {
	judged := len(w.tally) == 0 && !slices.ContainsFunc(w.acts, func(a *activation) bool { return a.ended == never })
	s, around := w.sum[responding][len(w.Regions)], 250*ms+w.RTT+w.lag
	for e, event := range settlement.Events {
		for i, watts := range event.Response.Watts {
			t := event.Response.From*ms - w.Zero + int64(i)*event.Response.Step
			if t < event.Start*ms-w.Zero || t > event.End*ms-w.Zero {
				continue
			}
			gave := s.v[s.index(t-around) : s.index(t+around)+1]
			low, high := slices.Min(gave), slices.Max(gave)
			under, over := float64(low-watts)/float64(max(low, contract/100)), float64(watts-high)/float64(max(high, contract/100))
			if worst = [2]float64{max(worst[0], math.Round(under*1e4)/1e4), max(worst[1], math.Round(over*1e4)/1e4)}; judged && max(under, over) > 0.02 {
				w.fail("score", "event %d at %.2f s: scored on %d W, and the homes gave %d to %d W", e, seconds(t), watts, low, high)
			}
		}
	}
	return worst
}

// ranks returns p50, p99 and the maximum in milliseconds; -1 is never.
func ranks(v []int64) (out [3]int64) {
	slices.Sort(v)
	for i, p := range []int{50, 99, 100} {
		if len(v) > 0 {
			if out[i] = (v[(len(v)*p+99)/100-1] + ms/2) / ms; v[(len(v)*p+99)/100-1] > never/2 {
				out[i] = -1
			}
		}
	}
	return out
}

type figures map[string]any

// capacity is judged at single instants, 1 ms apart, for each region and for the total.
func (w *world) capacity(calls []call) figures {
	var checked, overAtEnd, overArmed, overDeliverable int64
	var worst [3]int64
	for _, c := range calls {
		from, to, total := c.Start-w.Zero, c.End-w.Zero, int64(0)
		judge := func(region int, name string, said int64) {
			best := func(k int) int64 {
				s := w.sum[k][region]
				return slices.Max(s.v[min(s.index(from), s.index(to+1-s.step)) : s.index(to+1-s.step)+1])
			}
			if checked++; said > best(acknowledged) {
				w.fail("capacity", "%s at %.3f-%.3f s: reported %d W, but never more than %d W at once", name, seconds(from), seconds(to), said, best(acknowledged))
			}
			over := [3]int64{said - w.sum[acknowledged][region].at(to), said - best(armed), said - best(deliverable)}
			for i, n := range []*int64{&overAtEnd, &overArmed, &overDeliverable} {
				*n, worst[i] = *n+count(over[i] > 0), max(worst[i], over[i])
			}
		}
		for _, said := range c.Regions {
			for i, r := range w.Regions {
				if r.Name == said.Region {
					judge(i, r.Name, said.Armed)
				}
			}
			total += said.Armed
		}
		if len(c.Regions) > 0 {
			judge(len(w.Regions), "the total", max(total, c.Armed))
		}
	}
	must(checked > 0, "no answer about capacity")
	return figures{
		"checked": checked, "over_when_answered": []any{overAtEnd, mw(worst[0])},
		"over_held_and_powered": []any{overArmed, mw(worst[1])}, "over_deliverable": []any{overDeliverable, mw(worst[2])},
	}
}

// dip returns the figures of one dip and the storm after it.
func (w *world) dip(d span, next, contract int64) figures {
	up := w.crossed(trigger, d.to)
	var wait, connected, from80, from85, toSaved, ends, starts []int64
	var requests, unfinished, lostOut, onFallback, excused int64
	for _, a := range w.acts {
		if a.began < d.to && a.ended > d.from && (a.ended != never || a.began > d.from-second) {
			onFallback, excused = onFallback+count(a.version == 0), excused+count(a.excused)
		}
		if a.ended <= d.from || a.ended > next {
			continue
		} else if a.lostOut {
			lostOut++
			continue
		}
		wait, toSaved = append(wait, min(a.done, never-second)-a.ended), append(toSaved, a.saved-a.ended)
		from80, from85 = append(from80, a.done-up), append(from85, a.done-d.to)
		ends, starts = append(ends, a.ended-d.to), append(starts, a.firstSent-a.ended)
		requests, unfinished = requests+int64(a.requests), unfinished+count(a.done == never)
		if !w.cut(a.region, a.ended) {
			connected = append(connected, a.done-a.ended)
		}
	}
	rate := func(window int64) (peak int64) {
		for t := d.to; t < min(next, d.to+30*second); t += ms {
			peak = max(peak, w.requests.at(t+window)-w.requests.at(t))
		}
		return peak * second / window
	}
	fleet := func(k int, from, to int64) []int64 {
		s := w.sum[k][len(w.Regions)]
		return s.v[s.index(from) : s.index(to)+1]
	}
	after := min(next, w.Duration)
	f := figures{
		"from_s": seconds(d.from / ms * ms), "to_s": seconds(d.to / ms * ms), "devices": len(wait), "unfinished": unfinished, "lost_power": lostOut,
		"on_fallback": onFallback, "short_but_excused": excused, "wait_ms": ranks(wait), "wait_connected_ms": ranks(connected), "saved_ms": ranks(toSaved),
		"wait_from_49.8_ms": ranks(from80), "wait_from_49.85_ms": ranks(from85), "release_read_ms": ranks(ends), "release_to_first_request_ms": ranks(starts),
		"new_requests_per_s_over_10_100_1000_ms": []int64{rate(10 * ms), rate(100 * ms), rate(second)},
		"requests_per_device":                    float64(requests*100/max(int64(len(wait)), 1)) / 100,
		"delivering_before_mw":                   mw(fleet(delivering, d.from-50*ms, d.from)[0]),
		"delivering_at_1s_mw":                    mw(fleet(delivering, d.from+second, d.from+second)[0]),
		"delivering_peak_mw":                     mw(slices.Max(fleet(delivering, d.from, d.to))),
		"deliverable_min_in_dip_mw":              mw(slices.Min(fleet(deliverable, d.from, d.to))),
		"deliverable_min_after_mw":               mw(slices.Min(fleet(deliverable, d.to, max(d.to, min(after, d.to+10*second))))),
		"unspent_97_after_s":                     nil,
	}
	if i := slices.IndexFunc(fleet(unspent, d.to, max(d.to, after)), func(v int64) bool { return v*100 >= contract*97 }); i >= 0 {
		f["unspent_97_after_s"] = seconds(int64(i) * tick)
	}
	if len(ends) > 0 {
		f["release_spread_p1_to_p99_ms"] = (ends[len(ends)*99/100] - ends[len(ends)/100]) / ms
	}
	return f
}

func main() {
	sigmas := flag.Float64("sigmas", 3, "a level binds once the truth is this many σ of noise (and 2 mHz) under it")
	csv := flag.String("series", "", "write every region's sums, ten times a second, to this file")
	show := flag.String("device", "", "print the records of these devices (ids in hex, with commas)")
	answers := flag.String("answers", "", "a file like calls.json, whose answers are judged for their capacity alone")
	flag.IntVar(&shown, "show", 5, "how many breaches of each rule to print")
	flag.Parse()
	must(flag.NArg() == 1, "usage: checker [flags] DIR")
	path := func(format string, args ...any) string {
		return filepath.Join(flag.Arg(0), "history", fmt.Sprintf(format, args...))
	}
	glob := func(pattern string) []string { names, _ := filepath.Glob(path("%s", pattern)); return names }
	w := &world{broken: map[string]int{}, seen: map[int64]bool{}, disks: map[[2]int64]int{}, tally: map[string]int64{}}
	var calls, others []call
	var settlement settlementFile
	readJSON(path("run.json"), &w.runFile)
	sign := w.turn()
	readJSON(path("calls.json"), &calls)
	readJSON(path("settlement.json"), &settlement)
	if *answers != "" {
		readJSON(*answers, &others)
	}
	from, end := int64(0), w.Duration+10*second
	for _, c := range calls {
		from, end = min(from, (c.Start-w.Zero)/second*second-second), max(end, c.End-w.Zero+second)
	}
	hosts, noted := map[string]hostFile{}, false // by lane
	for _, name := range glob("host-*.json") {
		var host hostFile
		readJSON(name, &host)
		w.lag, noted = max(w.lag, host.Lag), noted || host.Notes
		for _, lane := range glob(fmt.Sprintf("lane-%04d-*.bin", host.Index)) {
			hosts[lane] = host
		}
	}
	w.learnProducts()
	w.largest = make([]int64, len(w.Regions))
	for _, f := range w.Faults {
		w.clueless = w.clueless || w.Reboots && strings.Contains(f.Do, "meter")
	}
	w.margin = *sigmas*w.Noise + 0.002
	w.trace(end)
	newSeries := func(step int64) series { return series{from, step, make([]int64, (end-from)/step+2)} }
	w.requests = newSeries(ms)
	w.beginContinuous(settlement.Quarters.Records, newSeries)
	w.byLevel = make([][levels]series, len(w.parts))
	w.given = map[form]series{}
	w.findOutlasted(newSeries)
	for p, part := range w.parts {
		w.given[part.form] = newSeries(tick)
		for k := range levels {
			w.byLevel[p][k] = newSeries(tick)
		}
	}
	for k := range w.sum {
		for range len(w.Regions) + 1 { // the last is the fleet
			w.sum[k] = append(w.sum[k], newSeries(tick-(tick-ms)*count(k <= armed)))
		}
	}
	w.outlasting = make([][]series, len(w.Changes))
	for i := range w.outlasting {
		for range w.Regions {
			w.outlasting[i] = append(w.outlasting[i], newSeries(tick))
		}
	}
	for _, name := range glob("disk-*.bin") {
		here := map[[2]int64]bool{}
		readTable(name, 2, func(r []int64) { here[[2]int64(r)] = true })
		for report := range here {
			w.disks[report]++
		}
	}
	for _, name := range glob("synced-*.bin") {
		first := map[[2]int64]int64{}
		readTable(name, 3, func(r []int64) {
			if t, ok := first[[2]int64(r)]; !ok || r[2]-w.Zero < t {
				first[[2]int64(r)] = r[2] - w.Zero
			}
		})
		if w.syncs == nil {
			w.syncs = map[[2]int64][]int64{}
		}
		for report, t := range first {
			w.syncs[report] = append(w.syncs[report], t)
		}
	}
	var rows, devices, contract int64
	var outcomes [excluded + 1]int64
	for e, event := range settlement.Events {
		if event.Partial {
			w.fail("settlement", "the statement of event %d is partial", e)
		}
		if len(settlement.Events) == len(w.events) {
			if truth := w.events[e]; !w.near(event.Start, truth.from) || truth.to < w.Duration && !w.near(event.End, truth.to) {
				w.fail("settlement", "event %d is dated %.3f-%.3f s, and was %.3f-%.3f s", e,
					seconds(event.Start*ms-w.Zero), seconds(event.End*ms-w.Zero), seconds(truth.from), seconds(truth.to))
			}
		}
		statement := map[int64][]row{}
		readTable(path("statement-%03d.bin", e), 4, func(r []int64) {
			must(r[1] >= 0 && r[1] <= excluded, "outcome", r[1])
			statement[r[0]], rows = append(statement[r[0]], row{r[1], r[2], r[3]}), rows+1
			outcomes[r[1]]++
		})
		if noted {
			readTable(path("notes-%03d.bin", e), notesWidth, func(r []int64) {
				if rows := statement[r[0]]; len(rows) > 0 {
					copy(rows[0][baselineField:], r[1:])
					rows[0][baselineField] *= sign
				}
			})
		}
		w.statements = append(w.statements, statement)
	}
	if len(w.statements) != len(w.events) {
		w.fail("settlement", "%d events were settled, and the true frequency has %d", len(w.statements), len(w.events))
	}

	w.energy = make([]energy, len(w.statements))
	var lanes sync.WaitGroup
	room := make(chan bool, min(runtime.NumCPU(), 8))
	for name, host := range hosts {
		lanes.Add(1)
		room <- true
		go func() {
			for _, records := range readLane(name, w.Zero) {
				if id := fmt.Sprintf("%x", records[0].f[0]); slices.Contains(strings.Split(*show, ","), id) {
					for _, r := range records {
						fmt.Printf("%s %.3f %s %v\n", id, seconds(r.at), kinds[r.kind], r.f[:fields[r.kind]])
					}
				}
				w.replay(records, host)
				w.replayContinuous(records)
			}
			<-room
			lanes.Done()
		}()
	}
	lanes.Wait()
	for _, r := range w.Regions {
		devices, contract = devices+int64(r.Devices), contract+r.Share
	}
	for i := 0; contract == 0 && i < len(w.Changes); i++ { // a fleet may sell only blocks
		for _, share := range w.Changes[i].Shares {
			contract += share
		}
	}
	must(int64(len(w.seen)) == devices, len(w.seen), "devices of", devices)
	for e, statement := range w.statements {
		if slices.ContainsFunc(slices.Collect(maps.Keys(statement)), func(id int64) bool { return !w.seen[id] }) {
			w.fail("settlement", "event %d has a record for a device that does not exist", e)
		}
	}
	for _, group := range append(w.sum[:], []series{newSeries(ms), w.requests}) {
		for i, s := range group {
			for j := range s.v {
				if i < len(group)-1 {
					group[len(group)-1].v[j] += s.v[j]
				}
				if j > 0 {
					s.v[j] += s.v[j-1]
				}
			}
		}
	}

	rest := slices.AppendSeq(slices.Concat(w.outlasting...), maps.Values(w.given))
	for _, short := range w.outlasted {
		rest = append(rest, short.watts)
	}
	for _, sums := range w.byLevel {
		rest = append(rest, sums[:]...)
	}
	for _, s := range rest {
		for j := 1; j < len(s.v); j++ {
			s.v[j] += s.v[j-1]
		}
	}

	var dips []figures
	for i, d := range w.dips {
		next := end
		if i+1 < len(w.dips) {
			next = w.dips[i+1].from
		}
		dips = append(dips, w.dip(d, next, contract))
	}
	least, leastAt, under, text := int64(never), int64(0), int64(0), []byte("s,region,acknowledged,armed,deliverable,unspent,fallback,delivering,responding,in_force,reserve_at_trigger,reserve_in_full,forgiven\n")
	for t := int64(0); t <= w.Duration; t += tick { // (g), with no time left out
		v := w.sum[deliverable][len(w.Regions)].at(t)
		if under += tick * count(v*100 < contract*97); v < least {
			least, leastAt = v, t
		}
		for i := 0; i < len(w.Regions) && t%(10*tick) == 0 && *csv != ""; i++ {
			text = fmt.Appendf(text, "%.1f,%s", seconds(t), w.Regions[i].Name)
			for k := range w.sum {
				text = fmt.Appendf(text, ",%d", w.sum[k][i].at(t))
			}
			text = append(text, '\n')
		}
	}
	must(*csv == "" || os.WriteFile(*csv, text, 0o644) == nil, "cannot write", *csv)
	capacity, oddEnergy := w.capacity(slices.Concat(calls, others)), w.broken["note: energy"]
	delete(w.broken, "note: energy")
	delete(w.broken, "note: unarmed")
	var settledJ, trueJ float64
	var byEvent []float64
	for e, j := range w.energy {
		settledJ, trueJ, byEvent = settledJ+j.settled, trueJ+j.recorded, append(byEvent, math.Round(j.settled/max(j.delivered, 1)*1e4)/1e4)
		if math.Abs(j.settled-j.delivered) > 0.02*j.delivered {
			w.fail("energy", "event %d: %.0f J were settled, and honest homes delivered %.0f J", e, j.settled, j.delivered)
		}
	}
	if math.Abs(settledJ-trueJ) > 0.02*trueJ {
		w.fail("settlement", "%.0f J were settled, and the homes delivered %.0f J", settledJ, trueJ)
	}
	most, score := slices.Max(w.sum[inForce][len(w.Regions)].v), w.score(settlement, contract)
	w.ceilings(calls)
	w.endurances()
	w.reserve(calls)
	var acknowledgedJ float64
	for _, watts := range w.sum[acknowledged][len(w.Regions)].v {
		acknowledgedJ += float64(watts) * seconds(ms)
	}
	followed := w.endContinuous(slices.Concat(calls, others))
	verdict, err := json.Marshal(figures{
		"continuous":     followed,
		"acknowledged_j": math.Ceil(acknowledgedJ), "name": w.Name, "broken": w.broken, "devices": devices, "activations": len(w.acts), "act_ms": ranks(w.actTimes),
		"capacity": capacity, "saved_reports": w.saved, "events": len(w.statements), "records": rows, "missing_records": outcomes[missing],
		"unplaced_records": outcomes[unplaced], "excluded_records": outcomes[excluded], "counts": w.tally, "syncs_watched": w.syncs != nil,
		"settled_over_delivered_by_event": byEvent, "scored_under_and_over": score, "in_force_max_mw": mw(most),
		"settled_over_true_energy": math.Round(settledJ/max(trueJ, 1)*1e4) / 1e4, "records_with_odd_energy": oddEnergy, "lapsed_while_connected": w.lapsed, "dips": dips,
		"contract_mw": mw(contract), "deliverable_min_mw": mw(least), "deliverable_min_at_s": seconds(leastAt), "deliverable_under_97_s": seconds(under),
	})
	must(err == nil, err)
	fmt.Printf("%s\n", verdict)
	os.Exit(int(count(len(w.broken) > 0)))
}
