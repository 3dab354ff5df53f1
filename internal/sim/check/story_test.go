package check

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/plan"
	"prearm/internal/sim/history"
	"prearm/internal/unit"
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
}

type home struct {
	history.Device
	facts map[string]fact // by a name, so that a test can change one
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

var activationReport = checkin.Report{Number: 1, Version: 10, Crossing: utc(11.1), Energy: 8000}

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
		h := &home{Device: history.Device{ID: checkin.DeviceID(1 + i), Rating: 2000, Fallback: fallback}, facts: map[string]fact{
			"able":      able(-6, 2000),
			"hello":     sent(-5, 1, 0),
			"first ack": sent(-4.8, 2, 10),
			"full":      power(11.3, 1000),
			"ended":     {19.25, (*history.Lane).Ended},
			"report":    sent(19.26, 3, 10, activationReport),
			"fresh ack": sent(19.46, 4, 20),
			"recorded":  got(19.65, checkin.Reply{Number: 4, Recorded: 20, Saved: 1}),
			"restored":  power(20+0.4*float64(i), 0),
		}}
		h.arm(kilowatt, 120)
		h.rearm(kilowatt)
		s.homes = append(s.homes, h)
		event.Rows = append(event.Rows, history.Row{Device: uint64(h.ID), Outcome: history.Delivered, Activations: 1, Energy: 8000})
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
	for n, homes := range [][]*home{s.homes[:40], s.homes[40:]} {
		lane, err := history.NewLane(folder, 0, n)
		must(err)
		for i, h := range homes {
			lane.Device(at(-10), i, h.Device)
			var facts []fact
			for _, f := range h.facts {
				facts = append(facts, f)
			}
			slices.SortFunc(facts, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
			for _, f := range facts {
				f.write(lane, at(f.at), i)
			}
		}
		must(lane.Close(zero.Add(s.run.Duration)))
	}
	for node, disk := range s.disks {
		must(history.WriteDisk(folder, node, disk))
	}
	must(history.WriteRun(folder, s.run))
	must(history.WriteHost(folder, s.host))
	must(history.WriteCalls(folder, s.calls))
	must(history.WriteSettlement(folder, s.books))
	return folder
}

func (s *story) judge(t *testing.T) *Summary {
	t.Helper()
	summary, err := Judge(s.write(t))
	if err != nil {
		t.Fatal(err)
	}
	return summary
}
