package device

import (
	"math/rand/v2"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A rig is the least shell that a device can live in. Its equipment obeys one
// sample late, and its disk syncs at once unless it has failed.
type rig struct {
	*Device
	config Config
	now    unit.Instant

	natural  Equipment
	obeyed   unit.Watts
	disk     []byte
	diskDead bool

	request checkin.Request // the newest, as the cluster would decode it
	// sent and served are told of every send, and of the end of every call.
	sent   func(send Send, gateway int)
	served func()
}

func newRig(seed uint64) *rig {
	return &rig{
		config: Config{ID: checkin.DeviceID(rand.NewPCG(seed, 1).Uint64()), Rating: 3000, Fallback: plan.Curve{Watts: 300, Shape: plan.Line}, Lease: 3 * time.Minute, Gateways: 5, Seed: seed},
		// A battery that is covering 500 W of the household's load.
		natural: Equipment{Draw: -500, Least: -3000, Lasting: -3000},
		sent:    func(Send, int) {},
		served:  func() {},
	}
}

func (r *rig) stored() (state State) {
	if r.disk != nil {
		must(state.Decode(r.disk))
	}
	return state
}

func (r *rig) boot() {
	r.Device, r.obeyed = Boot(r.config, r.stored(), r.now), 0
	r.observe()
}

func (r *rig) observe() {
	e := r.natural
	if r.obeyed > 0 {
		e.Draw = r.Baseline() - r.obeyed
	}
	r.Observe(r.now, e)
	r.serve()
}

func (r *rig) serve() {
	for {
		var q checkin.Request
		send, gateway := r.Tick(r.now, &q)
		if send == SendNew {
			r.request = checkin.Request{}
			must(r.request.Decode(q.Append(nil)))
		}
		r.served()
		if send != SendNothing {
			r.sent(send, gateway)
		}
		if r.diskDead {
			return
		}
		state, mark, ok := r.Unsynced()
		if !ok {
			return
		}
		r.disk = state.Append(nil)
		r.Synced(r.now, mark)
	}
}

// run reads f for a time. With an f of zero there are no readings. Like a real
// shell, it calls Tick only when that is due.
func (r *rig) run(d time.Duration, f unit.Millihertz) {
	for end := r.now.Add(d); r.now < end; {
		r.now = r.now.Add(SamplePeriod)
		asked := r.Setpoint()
		if f != 0 {
			r.Sample(r.now, f)
		}
		if r.Due() <= r.now {
			r.serve()
		}
		if r.obeyed != asked {
			r.obeyed = asked
			r.observe()
		}
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
