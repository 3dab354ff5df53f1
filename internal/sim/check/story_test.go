package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A story is a history written by hand, for a test to doctor. As told by
// faultless, 100 homes hold 1 kW each of a 100 kW share. Frequency crosses
// 49.8 Hz at 11 s and the release is at 19.25 s; every home acts in 300 ms, and
// is told "saved" at 19.45 s and "recorded" at 19.65 s.
type story struct {
	run   history.Run
	host  history.Host
	homes []*home
	calls []history.Call
	books history.Settlement
	disks [5][]history.ReportID
	// lateSyncs is by how many seconds each node's syncs are late.
	lateSyncs [5]float64
	unwatched bool
	stored    []history.Stored
	// forgeScore changes the true power, by which the events are otherwise scored.
	forgeScore func(*history.Response)
}

type home struct {
	history.Device
	energy unit.Millijoules // see measured
	liar   bool
	facts  map[string]fact // by a name, so that a test can change one
}

type fact struct {
	at    float64
	write func(l *history.Lane, at history.Time, i int)
}

const zero = history.Time(1_800_000_000 * time.Second)

func after(s float64) time.Duration {
	return time.Duration(s*1e3+0.5*float64(cmp.Compare(s, 0))) * time.Millisecond
}
func at(s float64) history.Time { return zero.Add(after(s)) }
func utc(s float64) unit.UTC    { return unit.UTC(at(s) / 1e6) }

var (
	kilowatt = plan.Curve{Watts: 1000}
	fallback = plan.Curve{Watts: 100, Shape: plan.Line}
	envelope = plan.Envelope{Trigger: 49_800, Fallback: 200, Lease: 5 * time.Minute, Hold: time.Hour, Silence: 2 * time.Minute, Jump: 1000}
)

func sent(s float64, n checkin.Number, v plan.Version, reports ...checkin.Report) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) {
		l.Sent(at, i, &checkin.Request{Number: n, Version: v, Reports: reports})
	}}
}

func got(s float64, reply checkin.Reply) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Got(at, i, &reply) }}
}

func granting(n checkin.Number, v plan.Version, c plan.Curve, lease float64) checkin.Reply {
	return checkin.Reply{Number: n, Plan: plan.Plan{Version: v, Curve: c, Lease: after(lease)}}
}

func holds(s float64, v plan.Version, c plan.Curve) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Holds(at, i, v, c) }}
}

func began(s float64, v plan.Version, c plan.Curve) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Began(at, i, v, c) }}
}

func filed(s float64, number checkin.ReportNumber) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Filed(at, i, number) }}
}

func power(s float64, w unit.Watts) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Power(at, i, w, w) }}
}

func able(s float64, w unit.Watts) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Able(at, i, w) }}
}

func limited(s float64, limits history.Limits) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Limited(at, i, limits) }}
}

func (h *home) arm(c plan.Curve, lease float64) {
	h.facts["first grant"] = got(-4.9, granting(1, 10, c, lease))
	h.facts["first plan"] = holds(-4.899, 10, c)
	h.facts["began"] = began(11.1, 10, c)
}

func (h *home) rearm(c plan.Curve) {
	reply := granting(3, 20, c, 120)
	reply.Saved, reply.Recorded = 1, 10
	h.facts["fresh grant"] = got(19.45, reply)
	h.facts["fresh plan"] = holds(19.451, 20, c)
}

func (h *home) move(name string, s float64) { h.facts[name] = fact{s, h.facts[name].write} }

func (h *home) forget(from, to float64) {
	for name, f := range h.facts {
		if from <= f.at && f.at < to {
			delete(h.facts, name)
		}
	}
}

// measured, as the energy of a report or a record, stands for what the home's
// facts say that it delivered in its first activation.
const measured unit.Millijoules = -1

var activationReport = checkin.Report{Number: 1, Version: 10, Crossing: utc(11.1), Energy: measured}

func (h *home) reports(s float64, n checkin.Number, v plan.Version, reports ...checkin.Report) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) {
		own := slices.Clone(reports)
		for j := range own {
			if own[j].Energy == measured {
				own[j].Energy = h.energy
			}
		}
		sent(s, n, v, own...).write(l, at, i)
	}}
}

// measure fills in every energy that is to be measured.
func (s *story) measure(t *testing.T) {
	folder := new(history.Memory)
	writeLane(t, folder, 0, s.homes, zero.Add(s.run.Duration))
	score := &history.Response{From: utc(0), Step: 50 * time.Millisecond}
	score.Watts = make([]unit.Watts, s.run.Duration/score.Step)
	err := history.ReadLane(folder, 0, 0, func(life *history.Life) {
		addToScore(score, life)
		var joules float64
		var last history.Record
		for _, r := range life.Records {
			if r.Kind != history.Power && r.Kind != history.Ended && r.Kind != history.Off || r.At < at(11) {
				continue
			}
			joules += float64(last.Watts) * r.At.Sub(last.At).Seconds()
			last = r
			if r.Kind != history.Power {
				break
			}
		}
		s.homes[life.ID-1].energy = unit.FromJoules(joules)
	})
	if err != nil {
		t.Fatal(err)
	}
	if s.forgeScore != nil {
		s.forgeScore(score)
	}
	for n, event := range s.books.Events {
		s.books.Events[n].Response = cmp.Or(event.Response, score)
		for i, row := range event.Rows {
			if row.Energy == measured {
				event.Rows[i].Energy = s.homes[row.Device-1].energy
			}
		}
	}
}

// addToScore adds all that an honest home delivers.
func addToScore(score *history.Response, life *history.Life) {
	var last int32
	for _, r := range life.Records {
		if life.Liar || r.Kind != history.Power && r.Kind != history.Off {
			continue
		}
		for i := max(int(r.At.Sub(zero)/score.Step), 0); i < len(score.Watts); i++ {
			score.Watts[i] += unit.Watts(r.Watts - last)
		}
		last = r.Watts
	}
}

func writeLane(t *testing.T, folder history.Folder, n int, homes []*home, until history.Time) {
	lane, err := history.NewLane(folder, 0, n)
	if err != nil {
		t.Fatal(err)
	}
	for i, h := range homes {
		lane.Device(at(-10), i, h.Device)
		if h.liar {
			lane.Lies(at(-10), i, 0)
		}
		for _, f := range slices.SortedFunc(maps.Values(h.facts), func(a, b fact) int { return cmp.Compare(a.at, b.at) }) {
			f.write(lane, at(f.at), i)
		}
	}
	if err := lane.Close(until); err != nil {
		t.Fatal(err)
	}
}

func faultless() *story {
	s := &story{host: history.Host{Lanes: 2}, run: history.Run{
		Name: "story", Zero: zero, Duration: 80 * time.Second, Lease: 120 * time.Second, Sustain: 15 * time.Minute,
		Regions: []history.Region{{Name: "north", Devices: 100, Share: 100_000}}, NoiseHz: 0.005,
	}}
	for _, p := range [][2]float64{{0, 50}, {10, 50}, {12, 49.6}, {18, 49.6}, {18.4, 50}} {
		s.run.Frequency = append(s.run.Frequency, history.Point{At: after(p[0]), Hz: p[1]})
	}
	event := history.Event{Start: utc(10.75), End: utc(18.25)}
	for i := range 100 {
		h := &home{Device: history.Device{ID: checkin.DeviceID(1 + i), Rating: 2000, Fallback: fallback, Envelope: envelope}, facts: map[string]fact{
			"able":      able(-6, 2000),
			"hello":     sent(-5, 1, 0),
			"first ack": sent(-4.8, 2, 10),
			"full":      power(11.3, 1000),
			"ended":     {19.25, (*history.Lane).Ended},
			"filed":     filed(19.255, 1),
			"fresh ack": sent(19.46, 4, 20),
			"recorded":  got(19.65, checkin.Reply{Number: 4, Recorded: 20, Saved: 1}),
			"restored":  power(20+0.4*float64(i), 0),
		}}
		h.facts["report"] = h.reports(19.26, 3, 10, activationReport)
		h.arm(kilowatt, 120)
		h.rearm(kilowatt)
		s.homes = append(s.homes, h)
		event.Rows = append(event.Rows, history.Row{Device: uint64(h.ID), Outcome: history.Delivered, Activations: 1, Energy: measured})
		for node := range 3 {
			s.disks[node] = append(s.disks[node], history.ReportID{Device: uint64(h.ID), Number: 1})
		}
	}
	s.books.Events = []history.Event{event}
	for second := range 80 {
		s.answer(float64(second), float64(second)+0.01, 99_000)
	}
	return s
}

func (s *story) answer(from, to float64, armed unit.Watts) {
	s.calls = append(s.calls, history.Call{Start: at(from), End: at(to), Regions: []history.Capacity{{Region: "north", Armed: armed}}})
}

func (s *story) write(t *testing.T) *history.Memory {
	t.Helper()
	folder := new(history.Memory)
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	s.measure(t)
	writeLane(t, folder, 0, s.homes[:40], zero.Add(s.run.Duration))
	writeLane(t, folder, 1, s.homes[40:], zero.Add(s.run.Duration))
	for node, disk := range s.disks {
		must(history.WriteDisk(folder, node, disk))
		must(history.WriteStored(folder, node, s.stored))
		if !s.unwatched {
			must(history.WriteSyncs(folder, node, s.syncs(node)))
		}
	}
	must(history.WriteRun(folder, s.run))
	must(history.WriteHost(folder, s.host))
	must(history.WriteCalls(folder, s.calls))
	must(history.WriteSettlement(folder, s.books))
	return folder
}

// syncs has a node sync all that its disk holds just after each of its home's facts named "report".
func (s *story) syncs(node int) (syncs []history.Sync) {
	for _, id := range s.disks[node] {
		for name, f := range s.homes[id.Device-1].facts {
			if strings.HasPrefix(name, "report") {
				syncs = append(syncs, history.Sync{ReportID: id, At: at(f.at + 0.01 + s.lateSyncs[node])})
			}
		}
	}
	return syncs
}

func (s *story) judge(t *testing.T) *Summary {
	t.Helper()
	summary, err := Judge(s.write(t))
	if err != nil {
		t.Fatal(err)
	}
	return summary
}
