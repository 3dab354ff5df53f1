package shard

import (
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// underTest reports whether the shard's homes may be reading another frequency than the grid's. Other
// shards' evidence of calm then says nothing of them. It holds from the order on, since the test
// may have taken the place of one that has only just ended.
func (s *Shard) underTest() bool {
	test := &s.assignment.Test
	return test.Start != 0 && s.log.Now <= test.End.Add(directive.TestMargin)
}

// sharedCalm returns how much of a calm or a rest that a request states was also one for a silent home. That home may be playing
// a test, even one that was stopped, and only a device that plays the same test reads what it does (promise 5).
func (s *Shard) sharedCalm(q *checkin.Request, stated time.Duration) time.Duration {
	const clockError = directive.TestMargin - plan.QuietAfter
	test, now, unheardUntil := &s.assignment.Test, s.log.Now, s.calm.earlierTestsEnd
	if q.Telemetry.Test != test.Start && now.Add(clockError) >= test.Start {
		unheardUntil = max(unheardUntil, test.End)
	}
	if unheardUntil == 0 {
		return stated
	}
	return min(stated, now.Sub(unheardUntil)-clockError)
}

// tellOfTest adds the shard's test to a reply, if the device lacks it and it has yet to start, and
// has the device drop any other, or one that was stopped.
func (s *Shard) tellOfTest(reply *checkin.Reply) {
	test, held := &s.assignment.Test, s.request.Telemetry.Test
	if held == test.Start && test.Signed != "" {
		return
	}
	reply.StopTest = held != 0
	if s.log.Now < test.Start {
		reply.Test = string(test.Signed)
	}
}
