package device

import (
	"crypto/ed25519"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

const clusterTime unit.UTC = 1_800_000_000_000

var authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// testedRig holds a line of 900 W, and is told a test that asks for a third of it from 5 s to 25 s.
func testedRig(key ed25519.PrivateKey, spoil func(*warrant.Test)) (*rig, checkin.Reply) {
	r := newRig(1)
	r.config.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	r.boot()
	r.run(time.Second, plan.Nominal)
	test := warrant.Test{
		Start: clusterTime.Add(5 * time.Second), Shards: []checkin.ShardID{r.config.ID.Shard()}, MostWatts: 900,
		Signal: warrant.Signal{Points: []warrant.Point{{Frequency: 49_700}, {At: 20 * time.Second, Frequency: 49_700}}},
	}
	spoil(&test)
	reply := checkin.Reply{Plan: planOf(1, plan.Curve{Watts: 900, Shape: plan.Line}), Time: clusterTime, Era: 1, Next: time.Second, Test: string(test.Sign(key))}
	r.tell(0, reply)
	return r, reply
}

func TestATestIsPlayedOnlyWithinWhatTheAuthoritySigned(t *testing.T) {
	thief := ed25519.NewKeyFromSeed([]byte("a thief's key, of thirty-two B.."))
	for name, c := range map[string]struct {
		key   ed25519.PrivateKey
		spoil func(*warrant.Test)
		want  unit.Watts
	}{
		"nothing":       {authority, func(*warrant.Test) {}, 300},
		"another's key": {thief, func(*warrant.Test) {}, 0},
		"another group": {authority, func(t *warrant.Test) { t.Shards[0]++ }, 0},
		"less power":    {authority, func(t *warrant.Test) { t.MostWatts = 899 }, 0},
		"too long":      {authority, func(t *warrant.Test) { t.Signal.Points[1].At = 2 * time.Hour }, 0},
		"already begun": {authority, func(t *warrant.Test) { t.Start = clusterTime.Add(-5 * time.Second) }, 0},
	} {
		r, _ := testedRig(c.key, c.spoil)
		r.run(4*time.Second, plan.Nominal)
		early := r.Setpoint()
		r.run(3*time.Second, plan.Nominal)
		if early != 0 || r.Setpoint() != c.want {
			t.Errorf("%s: it gives %d W before the start and %d W after, want %d", name, early, r.Setpoint(), c.want)
		}
	}
}

func TestATestEndsByItselfAndIsNeverPlayedAgain(t *testing.T) {
	r, reply := testedRig(authority, func(*warrant.Test) {})
	r.run(25*time.Second+plan.RestoreWindow, plan.Nominal)
	reports := r.stored().Reports
	if r.Setpoint() != 0 || len(reports) != 1 || !reports[0].Test || reports[0].Energy != 0 || reports[0].Peak() != 300 {
		t.Fatalf("it gives %d W after the test, and reports %+v", r.Setpoint(), reports)
	}
	r.boot()
	r.run(time.Second, plan.Nominal)
	reply.Plan.Version++
	r.tell(0, reply) // from a thief, who also says that the time has gone back
	r.run(10*time.Second, plan.Nominal)
	if r.Activated() {
		t.Error("it plays the test again")
	}
}

func TestATestYieldsAtOnce(t *testing.T) {
	r, _ := testedRig(authority, func(*warrant.Test) {})
	r.run(10*time.Second, plan.Nominal)
	r.run(3*SamplePeriod, 49_400)
	if r.Testing() || r.Setpoint() != 900 {
		t.Errorf("three readings into a real dip it gives %d W", r.Setpoint())
	}
	r.run(2*time.Second, 49_400)
	r.run(2*time.Second, plan.Nominal)
	if reports := r.stored().Reports; len(reports) != 2 || !reports[0].Test || reports[1].Test || reports[1].Energy == 0 || reports[1].LateStart {
		t.Errorf("it reports %+v, want the test and then the dip", reports)
	}

	r, _ = testedRig(authority, func(*warrant.Test) {})
	r.run(10*time.Second, plan.Nominal)
	r.tell(0, checkin.Reply{StopTest: true, Next: time.Minute})
	r.run(time.Second, plan.Nominal)
	if r.Activated() || len(r.request.Reports) != 1 || r.request.Telemetry.Test != 0 {
		t.Errorf("told to stop, it asks %+v", r.request)
	}
}

// The home has no share when the signal crosses, and is then given one that the test does not allow.
func TestAReportOfATestNamesAPlanThatWasTooLargeForIt(t *testing.T) {
	r, reply := testedRig(authority, func(*warrant.Test) {})
	for _, watts := range []unit.Watts{0, 901} {
		r.run(4*time.Second, plan.Nominal)
		r.tell(0, checkin.Reply{Plan: planOf(r.plan.Version+1, reply.Plan.Curve.WithWatts(watts)), Next: time.Second})
	}
	r.run(20*time.Second, plan.Nominal)
	if reports := r.stored().Reports; len(reports) != 1 || reports[0].Peak() != 0 || reports[0].Curve.Watts != 901 || reports[0].Version != r.plan.Version {
		t.Errorf("it reports %+v", reports)
	}
}
