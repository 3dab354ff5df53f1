package admission

import (
	"strings"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// OldAgent reports whether a whole request comes from the device code of release 0.1.0. Nothing else sends telemetry, and
// does not end a response at its own release.
func OldAgent(q *checkin.Request) bool { return q.Telemetry.Given && !q.OwnRelease }

// OldAgentServes reports whether such an agent answers a product rightly, in a fleet whose dips are those of a band. It does only
// for a step that latches until the fleet's own release.
//   - Under a lower release, it would answer a second crossing by a plan that has expired (promise 1).
//   - On a line it would too, after a rest, and the rest would use up its endurance.
//   - It would date a timed response by a clock that has drifted all through it (promise 10).
func OldAgentServes(p contract.Product, fleet plan.Band) bool {
	return p.Shape == plan.Step && p.Rules.Manner != plan.Timed && p.Rules.Band() >= fleet
}

// EarlierAgent reports whether a program is the agent of release 0.2.0. Only its name tells it from firmware that may be sound.
//   - Once its response has served its time, it gives nothing for a longer product in the same dip.
//   - Its report of a test does not name a plan that was too large to play, so a sound fleet would fail.
//
// An [OldAgent] has both faults too.
func EarlierAgent(program string) bool { return strings.HasPrefix(program, "prearm-agent/v0.2.") }
