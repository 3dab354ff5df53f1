package quarters

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"prearm/internal/core/logbook"
	"prearm/internal/core/measured"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// The log has only sums, and what is filed is never changed. So a device that was never the fleet's is taken out as the log
// is read. As in availability, that is by the largest share that it held, for all of its time here: no buyer is billed for it.

// holdings are what it takes to do that.
type holdings struct {
	// most has each home's largest share, by position. None was noted before the moment since, unless that is zero.
	most  []unit.Watts
	since checkin.Moment
	// disowned has at most two for each visit of a member.
	disowned []stint
}

// A stint is a time in which a device made up no more than some watts of the floor.
type stint struct {
	from, to checkin.Moment
	watts    unit.Watts
}

func (h *holdings) note(position int, share unit.Watts) {
	if position >= len(h.most) {
		h.most = append(h.most, make([]unit.Watts, position+1-len(h.most))...)
	}
	h.most[position] = max(h.most[position], share)
}

// Disown takes one visit of a member out of what was armed.
func (b *Book) Disown(position int, visit *roster.Member, log *logbook.Book) {
	if position >= len(b.homes) || b.homes[position].paid.until == 0 {
		return
	}
	h := &b.holdings
	from := checkin.Moment{Era: log.EraOf(visit.Index), Time: visit.Enrolled}
	to := checkin.Moment{Era: log.EraOf(visit.RevokedIndex), Time: visit.Revoked}
	if to.Time == unit.LastUTC {
		to = log.Moment()
	}
	if earlier(from, h.since) { // only its rating bounds what it held then
		until := h.since
		if earlier(to, until) {
			until = to
		}
		h.disowned, from = append(h.disowned, stint{from, until, visit.Rating}), until
	}
	if position < len(h.most) && h.most[position] > 0 && from != to {
		h.disowned = append(h.disowned, stint{from, to, h.most[position]})
	}
}

func earlier(a, b checkin.Moment) bool {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Time, b.Time)) < 0
}

// A level is the most of the floor that was not the fleet's, from a true time until the next level.
type level struct {
	from  unit.UTC
	watts unit.Watts
}

type levels []level

func (h *holdings) levels(times *timeline.Map) (all levels) {
	for _, s := range h.disowned {
		// The log's seconds are dated by rounding.
		if from, to := times.Locate(s.from).Best.Add(-time.Second), times.Locate(s.to).Best.Add(time.Second); from < to {
			all = append(all, level{from, s.watts}, level{to, -s.watts})
		}
	}
	slices.SortFunc(all, func(a, b level) int { return cmp.Compare(a.from, b.from) })
	for i := 1; i < len(all); i++ {
		all[i].watts += all[i-1].watts
	}
	return all
}

// owned returns a second without the shares that were not the fleet's. Their readings cannot be told from the rest,
// so it also reports whether those are too many for its power to be stated.
func (all levels) owned(s measured.Second, at unit.UTC) (_ measured.Second, tainted bool) {
	n := sort.Search(len(all), func(i int) bool { return all[i].from > at })
	if n == 0 {
		return s, false
	}
	watts, held := all[n-1].watts, max(s.Armed, s.Covered)
	s.Armed, s.Covered = max(s.Armed-watts, 0), max(s.Covered-watts, 0)
	return s, held > 0 && watts > held.Percent(contract.TolerancePercent)
}

func (h *holdings) stream(out []byte, drain func([]byte) []byte) []byte {
	out = drain(wire.List(h.since.Append(out), h.most, wire.Uint))
	return drain(wire.List(out, h.disowned, func(b []byte, s stint) []byte { return wire.Uint(s.to.Append(s.from.Append(b)), s.watts) }))
}

func (h *holdings) read(from *piecewise.Reader) {
	from.Next(func(r *wire.Reader) {
		h.since = checkin.ReadMoment(r)
		h.most = wire.ReadList(r, func(r *wire.Reader) unit.Watts { return unit.Watts(r.Uint()) })
	})
	from.Next(func(r *wire.Reader) {
		h.disowned = wire.ReadList(r, func(r *wire.Reader) stint {
			return stint{checkin.ReadMoment(r), checkin.ReadMoment(r), unit.Watts(r.Uint())}
		})
	})
}
