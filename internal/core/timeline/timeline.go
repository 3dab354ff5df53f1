// Package timeline records how a Raft group's clock has jumped, so that a
// timestamp that it gave out can be corrected afterwards (promise 10).
//
// Cluster time follows wall clocks, which can be wrong. A timeline cuts it into
// eras. Within an era it kept pace with the leaders' monotonic clocks, so its
// error was constant. Two things reveal that error: the measured step from one
// era to the next, and the time that the reference meter showed. An era that
// begins with an outage has no measured step.
package timeline

import (
	"encoding/base64"
	"slices"
	"sort"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// Unknown, as Reading.Most, says that nothing bounds the time since the entry before.
	Unknown = 100 * 365 * 24 * time.Hour

	// maxFailover is the longest change of leader across which a step can be measured.
	maxFailover = 3 * time.Second
	// maxEras bounds a timeline: four steps or outages a day for ten years.
	maxEras = 1 << 14
	// maxSightings is how many different wrong times of the meter one era records.
	maxSightings = 8
	// minCrowdedEra is how long an era must have run before it is ended to make room
	// for more sightings. So a meter needs two years to use up maxEras.
	minCrowdedEra = time.Hour
)

// A Timeline is a group's eras. It is append-only, and each part holds the index of
// the log entry that added it, so any replica can tell what was known at any entry.
type Timeline struct {
	// Now is the time of the latest entry. Within an era it never goes back.
	Now unit.UTC

	forgotten checkin.Era // how many of the oldest eras were dropped, beyond maxEras
	eras      []era
}

type era struct {
	index uint64 // of its first entry
	start unit.UTC
	// previousEnd is the last timestamp of the previous era.
	previousEnd unit.UTC
	// step is how far the clock jumped from the previous era. It is valid only if measured is set.
	step     time.Duration
	measured bool
	// sightings are the distinct differences from the meter's time.
	sightings []sighting
}

// A sighting is one comparison of the meter's clock with the cluster's.
type sighting struct {
	index uint64
	skew  time.Duration // how far the meter was ahead; zero if it agreed
}

// A Reading is the clocks' readings in one log entry.
type Reading struct {
	Index uint64
	Time  unit.UTC
	// Meter is the reference meter's time at that moment, or zero if it is silent.
	Meter unit.UTC
	// Least and Most bound the true time since the entry before.
	Least, Most time.Duration
}

// Advance takes in the next entry, and returns the true time since the one before.
// Across an outage that is a guess: what the clocks say, up to r.Most.
func (t *Timeline) Advance(r Reading) time.Duration {
	told := r.Time.Sub(t.Now)
	elapsed := r.Most.Truncate(time.Millisecond)
	measured := len(t.eras) > 0 && r.Most-r.Least <= maxFailover
	if measured && r.Least-unit.StepTolerance <= told && told <= r.Most+unit.StepTolerance {
		elapsed = max(told, 0)
		t.Now = max(t.Now, r.Time)
	} else {
		t.begin(era{index: r.Index, start: r.Time, previousEnd: t.Now, step: told - elapsed, measured: measured})
	}
	if !measured {
		elapsed = min(max(told, 0), elapsed)
	}
	if r.Meter != 0 {
		t.sight(r.Index, r.Meter.Sub(r.Time))
	}
	return elapsed
}

func (t *Timeline) begin(e era) {
	if len(t.eras) == maxEras {
		t.eras = t.eras[1:]
		t.forgotten++
	}
	t.eras = append(t.eras, e)
	t.Now = e.start
}

// sight notes how far the meter is ahead, unless the present era has seen that
// already. If the era has no room, a new one begins with a step of zero.
func (t *Timeline) sight(index uint64, skew time.Duration) {
	if agree(skew, 0) {
		skew = 0
	}
	e := &t.eras[len(t.eras)-1]
	seen := slices.ContainsFunc(e.sightings, func(s sighting) bool { return s.skew == skew || skew != 0 && agree(s.skew, skew) })
	switch {
	case seen:
	case skew == 0 || len(e.sightings) < maxSightings:
		e.sightings = append(e.sightings, sighting{index, skew})
	case t.Now.Sub(e.start) >= minCrowdedEra:
		t.begin(era{index: index, start: t.Now, previousEnd: t.Now, measured: true, sightings: []sighting{{index, skew}}})
	}
}

func agree(a, b time.Duration) bool { return (a - b).Abs() <= unit.MeterTolerance }

// confirmed reports whether the meter ever agreed with the era's time, to within 2 s.
func (e *era) confirmed() bool {
	return slices.ContainsFunc(e.sightings, func(s sighting) bool { return s.skew == 0 })
}

// Era returns the number of the present era, from 1.
func (t *Timeline) Era() checkin.Era { return t.forgotten + checkin.Era(len(t.eras)) }

// EraOf returns the era of a log entry.
func (t *Timeline) EraOf(index uint64) checkin.Era {
	return t.forgotten + checkin.Era(t.begunBy(index))
}

// begunBy counts the kept eras that began at or before a log entry.
func (t *Timeline) begunBy(index uint64) int {
	return sort.Search(len(t.eras), func(i int) bool { return t.eras[i].index > index })
}

// AsOf returns a copy of the eras as they stood after a log entry. Its Now is zero.
func (t *Timeline) AsOf(index uint64) Timeline {
	eras := slices.Clone(t.eras[:t.begunBy(index)])
	if n := len(eras); n > 0 {
		eras[n-1].sightings = slices.DeleteFunc(slices.Clone(eras[n-1].sightings), func(s sighting) bool { return s.index > index })
	}
	return Timeline{forgotten: t.forgotten, eras: eras}
}

// Append appends the encoded timeline to b.
func (t *Timeline) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(b, t.Now), t.forgotten)
	return wire.List(b, t.eras, func(b []byte, e era) []byte {
		b = wire.Uint(wire.Uint(wire.Uint(b, e.index), e.start), e.previousEnd)
		b = wire.Flags(wire.Int(b, e.step), e.measured)
		return wire.List(b, e.sightings, func(b []byte, s sighting) []byte { return wire.Int(wire.Uint(b, s.index), s.skew) })
	})
}

// Read replaces t with what Append wrote.
func (t *Timeline) Read(r *wire.Reader) {
	t.Now = unit.UTC(r.Uint())
	t.forgotten = checkin.Era(r.Uint())
	t.eras = wire.ReadList(r, func(r *wire.Reader) era {
		e := era{index: r.Uint(), start: unit.UTC(r.Uint()), previousEnd: unit.UTC(r.Uint()), step: time.Duration(r.Int())}
		r.Flags(&e.measured)
		e.sightings = wire.ReadList(r, func(r *wire.Reader) sighting { return sighting{r.Uint(), time.Duration(r.Int())} })
		return e
	})
}

// MarshalText writes the timeline compactly, for a state that is kept as JSON.
func (t *Timeline) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, t.Append(nil)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (t *Timeline) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := wire.NewReader(b)
	t.Read(&r)
	return r.End()
}
