package device

import (
	"math"
	"testing"
	"time"

	"prearm/internal/agent/flash"
	"prearm/internal/core/deposit"
	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A served home is a rig that checks in with a real shard.
type served struct {
	*rig
	t     *testing.T
	shard *shard.Shard
	id    checkin.DeviceID
	index uint64

	offline bool
	asking  bool
	trips   int              // requests that have reached the shard
	granted plan.Version     // the highest that it has sent
	stored  []checkin.Report // in the order of saving
	parts   []checkin.Report // likewise
}

func newServed(t *testing.T) *served {
	h := &served{rig: newRig(1), t: t, shard: shard.New(1), id: checkin.Place("home", []shard.ID{1})}
	h.sent = func(Send, int) { h.asking = !h.offline }
	h.commit(shard.Entry{
		Assignment: directive.Assignment{Revision: 1, Share: 2000, Devices: 1, Terms: contract.NewTerms(contract.Droop, 2*time.Minute, 15*time.Minute)},
		Order:      &directive.Order{Enroll: []roster.Applicant{{ID: h.id, Name: "home", Rating: h.config.Rating}}},
	})
	h.bootFrom(nil)
	return h
}

func (h *served) bootFrom(disk []byte) {
	h.disk = disk
	h.config.Seed++
	h.boot()
}

func (h *served) commit(e shard.Entry) shard.Outcome {
	h.index++
	e.Stamp = ledger.Stamp{Term: 1, Leader: ledger.Reading{Clock: 1, At: h.now}}
	e.Time = epoch.Add(time.Duration(h.now))
	return h.shard.Apply(h.index, 1, &e, true)
}

// ask serves one request as a gateway would, and reports whether it is answered.
func (h *served) ask(q checkin.Request) (reply checkin.Reply, answered bool) {
	out := h.commit(shard.Entry{CheckIns: shard.Batch{}.Append(h.id, q.Append(nil))})
	must(deposit.Read(out.Saved.Data, func(_ checkin.DeviceID, r *checkin.Report) {
		kept := *r
		kept.Power = append([]checkin.Breakpoint(nil), r.Power...)
		if kept.Partial {
			h.parts = append(h.parts, kept)
		} else {
			h.stored = append(h.stored, kept)
		}
	}))
	verdict, body, _ := out.Answers.Next()
	must(reply.Decode(body))
	if verdict == shard.Stale {
		return checkin.Reply{Number: q.Number, Restart: reply.Number.Boot() + 1}, q.Nonce != 0
	}
	return reply, true
}

func (h *served) live(d time.Duration, f unit.Millihertz) {
	h.t.Helper()
	for end := h.now.Add(d); h.now < end; {
		h.run(SamplePeriod, f)
		if !h.asking {
			continue
		}
		h.asking = false
		h.trips++
		reply, answered := h.ask(h.request)
		if !answered {
			continue
		}
		if v := reply.Plan.Version; v != 0 && v <= h.granted {
			h.t.Fatalf("version %d was granted after version %d", v, h.granted)
		}
		h.granted = max(h.granted, reply.Plan.Version)
		h.Receive(h.now, 0, &reply)
		h.serve()
	}
}

func (h *served) dips(n int) {
	h.t.Helper()
	for range n {
		h.live(10*time.Second, plan.Nominal)
		h.live(8*time.Second, 49_600)
		h.live(time.Minute, plan.Nominal)
	}
}

// expect checks that so many reports are stored, each once, and that the device is done and armed.
func (h *served) expect(reports int) {
	h.t.Helper()
	distinct := map[checkin.ReportID]bool{}
	for _, r := range h.stored {
		distinct[r.ID()] = true
	}
	unsaved := h.Backlog()
	if len(h.stored) != reports || len(distinct) != reports || unsaved > 0 {
		h.t.Errorf("%d reports are stored and %d differ, want %d; %d are unsaved", len(h.stored), len(distinct), reports, unsaved)
	}
	if armed := h.shard.Summary().Floor[plan.Deepest]; armed == 0 || h.Rearming() {
		h.t.Errorf("%d W are armed, and rearming is %v", armed, h.Rearming())
	}
}

func TestAnOldOrBlankDiskRecoversByItself(t *testing.T) {
	for name, c := range map[string]struct {
		blank bool
		// boots are since the copy was taken, and bootsAfter since it was put back.
		boots, bootsAfter int
	}{
		"blank":                     {blank: true, boots: 2},
		"from the same boot":        {},
		"reusing the last boot":     {boots: 1},
		"from many boots ago":       {boots: 5},
		"booted past the old count": {boots: 1, bootsAfter: 3},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServed(t)
			h.dips(1)
			h.offline = true
			h.dips(2)
			image := h.disk // with two reports that will be saved before it is put back
			if c.blank {
				image = nil
			}
			h.offline = false
			for range c.boots {
				h.bootFrom(h.disk)
			}
			h.dips(4)
			h.expect(7)

			h.offline = true
			h.bootFrom(image)
			h.dips(3) // under numbers that have been used
			for range c.bootsAfter {
				h.bootFrom(h.disk)
			}
			h.offline, h.trips = false, 0
			for !h.leased(h.now) && h.trips <= 2 {
				h.live(SamplePeriod, plan.Nominal)
			}
			if h.trips > 2 {
				t.Errorf("it has no plan after two round trips")
			}
			h.dips(1)
			h.expect(11)
			if last := h.stored[len(h.stored)-1].Number; last < 8 {
				t.Errorf("once it was back on line it used the number %d again", last)
			}
		})
	}
}

func TestARunningActivationKeepsTheNumberOfItsCheckpoint(t *testing.T) {
	h := newServed(t)
	h.dips(2)
	h.offline = true
	h.bootFrom(nil)
	h.live(5*time.Second, 49_600)
	checkpoint := h.Checkpoint(h.now)
	h.offline = false
	h.live(10*time.Second, 49_600)
	h.dips(1)
	h.bootFrom(checkpoint.Append(nil))
	h.dips(1)
	h.expect(5)
}

func TestTheTrueDeviceOutlivesAForgedRequest(t *testing.T) {
	const highest = 1<<53 - 1
	for name, forge := range map[string]func(*checkin.Request){
		"the last sequence":        func(q *checkin.Request) { q.Number |= math.MaxUint32 },
		"the last boot":            func(q *checkin.Request) { q.Number = math.MaxUint64 },
		"the last boot admitted":   func(q *checkin.Request) { q.Number = checkin.NewNumber(1<<24, math.MaxUint32) },
		"a high version":           func(q *checkin.Request) { q.Version = 1 << 24 },
		"the last version":         func(q *checkin.Request) { q.Version = highest },
		"the last version but one": func(q *checkin.Request) { q.Version = highest - 1 },
		"the last report":          func(q *checkin.Request) { q.Reports = []checkin.Report{{Number: highest}} },
		"the next report":          func(q *checkin.Request) { q.Reports = []checkin.Report{{Number: 2}} },
	} {
		t.Run(name, func(t *testing.T) {
			h := newServed(t)
			h.dips(1)
			forged := checkin.Request{Number: h.request.Number + 1}
			forge(&forged)
			h.ask(forged)
			h.dips(3)
			h.expect(4 + len(forged.Reports))
		})
	}
}

func TestADeviceWhoseOwnCountsAreTooHighGoesOn(t *testing.T) {
	h := newServed(t)
	h.dips(1)
	state := h.rig.stored()
	state.Boot, state.Version = math.MaxUint32-1, 1<<50
	h.bootFrom(state.Append(nil))
	h.dips(1)
	h.expect(2)
}

func TestYearsOffLineCostDetailButNoReport(t *testing.T) {
	const events = 1000
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.offline = true
	for n := range events {
		h.now = h.now.Add(24 * time.Hour)
		h.run(time.Second, plan.Nominal)
		if n < events-32 {
			h.swing(3 * time.Second)
		} else {
			h.swing(5 * time.Minute)
		}
	}
	if len(h.disk) > flash.MaxValue {
		t.Errorf("the state takes %d bytes, and the flash holds %d", len(h.disk), flash.MaxValue)
	}
	h.offline = false
	h.live(time.Minute, plan.Nominal)
	h.expect(events)

	oldest, newest := h.stored[0], h.stored[len(h.stored)-1]
	drawn := float64(oldest.Power[0].Watts) * (oldest.Duration - oldest.Power[0].After).Seconds()
	if len(oldest.Power) != 1 || oldest.Energy == 0 || math.Abs(drawn/oldest.Energy.Joules()-1) > 0.02 || len(newest.Power) < 10 {
		t.Errorf("the oldest report is %+v, and the newest has %d points", oldest, len(newest.Power))
	}
}
