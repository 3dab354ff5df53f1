package admission

import (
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
