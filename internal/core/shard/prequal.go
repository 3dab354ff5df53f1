package shard

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
	"prearm/protocol/wire"
)

// A Test is a prequalification test of a shard's homes. The zero Test is none.
type Test struct {
	// Signed is as the authority wrote it. Only the homes read it.
	Signed     warrant.Signed
	Start, End unit.UTC
}

// testMargin is how long before and after a test its homes may be responding to the signal.
const testMargin = plan.QuietAfter + 10*time.Second

// underTest reports whether the shard's homes may be reading another frequency than the grid's. Other
// shards' evidence of calm then says nothing of them.
func (s *Shard) underTest() bool {
	test, now := &s.assignment.Test, s.timeline.Now
	return test.Start != 0 && test.Start.Add(-testMargin) <= now && now <= test.End.Add(testMargin)
}

// tellOfTest adds the shard's test to a reply, if the device lacks it and it has yet to start, and
// has the device drop any other.
func (s *Shard) tellOfTest(reply *checkin.Reply) {
	test, held := &s.assignment.Test, s.request.Telemetry.Test
	if held == test.Start {
		return
	}
	reply.StopTest = held != 0
	if s.timeline.Now < test.Start {
		reply.Test = string(test.Signed)
	}
}

func (t Test) append(b []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Uint(b, t.Start), t.End), t.Signed)
}

func readTest(r *wire.Reader) Test {
	return Test{Start: unit.UTC(r.Uint()), End: unit.UTC(r.Uint()), Signed: warrant.Signed(r.Bytes())}
}
