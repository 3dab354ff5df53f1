package device

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/checkin/checkintest"
	"prearm/protocol/plan"
)

// After any replies, dips and reboots, a true shard arms the device and saves the reports that it still
// holds, within two leases. Meanwhile the rig decodes each request, and each state that it boots from.
func FuzzNoReplyWedgesADevice(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed, uint8(seed%60))
	}
	f.Fuzz(func(t *testing.T, seed uint64, steps uint8) {
		h, random := newServed(t), rand.New(rand.NewPCG(seed, 0))
		h.live(time.Duration(random.IntN(3))*time.Second, plan.Nominal)
		h.offline = true
		for range steps {
			h.beMisled(random)
		}
		h.run(2*time.Second, plan.Nominal)

		held := h.rig.stored().Reports
		h.offline = false
		const lease = 2 * time.Minute
		h.live(2*lease, plan.Nominal)
		for _, report := range held {
			if !slices.ContainsFunc(h.stored, func(r checkin.Report) bool { return r.ID() == report.ID() }) {
				t.Errorf("report %d is not saved", report.Number)
			}
		}
		if armed := h.shard.Summary().Floor[plan.Deepest]; armed == 0 || h.Rearming() || h.Backlog() > 0 {
			t.Errorf("%d W are armed, %d reports are unsaved, and rearming is %v", armed, h.Backlog(), h.Rearming())
		}
	})
}

// beMisled takes one step in a device's life under a stolen node.
func (h *served) beMisled(random *rand.Rand) {
	while := []time.Duration{SamplePeriod, time.Second, 3 * time.Second, 45 * time.Second}[random.IntN(4)]
	switch random.IntN(12) {
	case 0:
		h.bootFrom(h.disk)
	case 1:
		checkpoint := h.Checkpoint(h.now)
		h.bootFrom(checkpoint.Append(nil))
	case 2:
		h.run(while, 49_600)
	case 3:
		h.swing(while)
	case 4:
		h.NoteDirectory(h.now, h.Device.disk.LastTheft+1)
		h.NoteTheft(h.now, 0)
		h.serve()
	case 5, 6:
		h.run(while, plan.Nominal)
	default:
		reply := checkintest.HostileReply(random, &h.request)
		h.Receive(h.now, random.IntN(h.config.Gateways), &reply)
		h.serve()
	}
}

// A report's energy has a limit on the wire and on disk. "Whatever you
// store can then be read back, and whatever you send can be decoded" (docs/protocol.md).
func TestAReportIsReadableAfterALongSuspend(t *testing.T) {
	for _, days := range []time.Duration{1, 14} {
		r := newRig(1)
		r.config.Rating, r.config.Fallback = checkin.MaxWatts, plan.Curve{Watts: checkin.MaxWatts}
		r.natural = Equipment{Least: -checkin.MaxWatts, Lasting: -checkin.MaxWatts}
		r.boot()
		r.run(2*time.Second, plan.Nominal)
		r.run(2*time.Second, plan.Full)
		r.now = r.now.Add(days * 24 * time.Hour)
		state := r.Checkpoint(r.now)
		if err := new(State).Decode(state.Append(nil)); err != nil {
			t.Errorf("suspended for %d days in a response of 1 MW, it writes a report of %v J: %v", days, state.Reports[0].Energy, err)
		}
	}
}

func TestMergedReportsStayReadable(t *testing.T) {
	full := checkin.Report{Number: 1, Energy: checkin.MaxEnergy}
	state := State{Filed: 1, Reports: []checkin.Report{merge(&full, &full)}}
	if err := new(State).Decode(state.Append(nil)); err != nil {
		t.Error(err)
	}
}
