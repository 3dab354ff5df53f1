package api

import (
	"fmt"

	"prearm/protocol/unit"
)

// A change that its sender has given up may still be on its way, and would undo later ones. So the sender
// reads the node's [Moment] from the NowHeader of GET /healthz, adds how long it will wait, and sends
// that as the DeadlineHeader. No two clocks need agree.
const (
	NowHeader      = "Prearm-Now"
	DeadlineHeader = "Prearm-Deadline"
)

// A sender that goes on before its deadline, because a connection broke, could still be undone. So it also sends
// back the TurnHeader of GET /healthz. If it or the authority has changed the same thing since, the answer
// is 412 and nothing is done. A sender that still wants the change asks again, up to MaxTurns times.
const (
	TurnHeader = "Prearm-Turn"
	MaxTurns   = 100
)

// ChangeHeader is any text that names one change, and is the same each time that is sent again. The changes that
// docs/api.md lists then take effect once, and a repeat undoes nothing that was done meanwhile.
const ChangeHeader = "Prearm-Change"

// PartialHeader is "true" on a contract in which the client has filled in a share, a product or a term from the cluster's own. Such a
// contract does not end the time that a restore has forgotten.
const PartialHeader = "Prearm-Partial"

// OversellHeader is "true" on a contract or a booking that is to be taken although a region's homes could not meet it now.
const OversellHeader = "Prearm-Oversell"

// A Moment is a reading of one node's monotonic clock.
type Moment struct {
	Clock uint64
	At    unit.Instant
}

// String returns the clock's id and its nanoseconds, as the headers have them.
func (m Moment) String() string { return fmt.Sprintf("%d %d", m.Clock, int64(m.At)) }

// ParseMoment undoes [Moment.String].
func ParseMoment(text string) (m Moment, err error) {
	if _, err := fmt.Sscanf(text, "%d %d\n", &m.Clock, &m.At); err != nil {
		return Moment{}, fmt.Errorf("%q is not a clock's id and its nanoseconds", text)
	}
	return m, nil
}
