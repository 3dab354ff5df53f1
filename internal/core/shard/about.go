package shard

import (
	"math"
	"time"

	"prearm/internal/core/roster"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// about is what a contact holds for the operator. It goes wherever the contact goes.
type about struct {
	// limit, unless zero, is the rating that the operator has given the device since. It is below the member's, and bounds only new grants.
	limit  unit.Watts
	reason checkin.Reason
	// unsuited says that its last whole request showed that it cannot serve the product.
	unsuited bool
	// unproved says that a new report has come in its name, and that no request with reports has been proved since.
	unproved bool
	// oldAgent says that its last whole request was an [admission.OldAgent]'s.
	oldAgent bool
	// removed, like limit, is changed only by [Shard.setService].
	removed bool
	// fullUnits and lagMillis are the speeds that it last stated, or zero.
	fullUnits uint8
	lagMillis uint16
}

func (a *about) fullWithin() time.Duration {
	return time.Duration(a.fullUnits) * checkin.FullWithinUnit
}

func (a *about) sensorLag() time.Duration { return time.Duration(a.lagMillis) * time.Millisecond }

func (a *about) note(q *checkin.Request, mayServe bool) {
	if !q.AckOnly {
		a.unsuited, a.oldAgent = !mayServe, admission.OldAgent(q)
	}
	if !q.HasReports() { // a request with reports has no status
		a.reason = q.Status.Reason
	}
	if q.Status.Program != "" || q.Status.SensorLag != 0 {
		a.lagMillis = uint16(q.Status.SensorLag / time.Millisecond)
	}
	a.fullUnits = uint8(q.FullWithin / checkin.FullWithinUnit)
}

func (a *about) append(b []byte, l roster.Label) []byte {
	timed := a.fullUnits != 0 || a.lagMillis != 0
	b = wire.Flags(wire.Bytes(wire.Bytes(wire.Uint(wire.Uint(b, a.limit), a.reason), l.Program), l.Tags), a.unsuited, a.unproved, a.oldAgent, timed, a.removed)
	if timed {
		b = wire.Uint(wire.Uint(b, a.fullUnits), a.lagMillis)
	}
	return b
}

func readAbout(r *wire.Reader, l *roster.Label) about {
	a := about{limit: unit.Watts(r.UpTo(uint64(checkin.MaxWatts))), reason: checkin.Reason(r.UpTo(uint64(roster.CauseOverRating)))}
	l.Program, l.Tags = string(r.Bytes()), string(r.Bytes())
	var timed bool
	if r.Flags(&a.unsuited, &a.unproved, &a.oldAgent, &timed, &a.removed); timed {
		a.fullUnits, a.lagMillis = uint8(r.UpTo(math.MaxUint8)), uint16(r.UpTo(math.MaxUint16))
	}
	return a
}
