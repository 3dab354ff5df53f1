package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

func (w *world) takeMoves() error {
	w.moves = make(map[uint64][]history.Move)
	for _, m := range w.Moves {
		if m.Region < 0 || m.Region >= len(w.Regions) {
			return fmt.Errorf("run.json: device %016x moves to region %d, which it lacks", m.Device, m.Region)
		}
		w.moves[m.Device] = append(w.moves[m.Device], m)
	}
	return nil
}

// inEachRegion calls add for each region that the device has been in, with only its moments there. It changes region
// when it first takes a plan of the new one's, and all that it still holds or gives then goes with it.
func (d *device) inEachRegion(add func()) {
	moments, now, first := d.moments, d.now, d.life.Region
	stay := span{-forever, forever}
	d.totals.regions[first].came.add(0, 1)
	d.totals.regions[first].homes.add(0, 1)
	for _, move := range d.moves[d.life.ID] {
		stay.to = max(stay.from, d.firstHeldAfter(move.After))
		d.moments, d.now.acked = only(moments, stay), now.acked*int32(count(stay.from < forever && stay.to == forever))
		add()
		d.addStaying(span{stay.from, min(stay.to, cmp.Or(move.Asked, forever))})
		d.totals.regions[d.life.Region].left.add(d.totals.tick(stay.to), 1)
		d.totals.regions[move.Region].came.add(d.totals.tick(stay.to), 1)
		nth := 1 + slices.Index(d.Moves, move)
		d.totals.regions[d.life.Region].homes.add(nth, -1)
		d.totals.regions[move.Region].homes.add(nth, 1)
		stay, d.life.Region = span{stay.to, forever}, move.Region
		region := &d.findings.regions[move.Region]
		region.rating = max(region.rating, float64(d.life.Rating))
		d.moments, d.now.acked = only(moments, stay), now.acked*int32(count(stay.from < forever))
	}
	add()
	d.addStaying(stay)
	d.moments, d.now, d.life.Region = moments, now, first
}

// addStaying adds what the home could give, from when it can have been planned in its region until it is asked to leave.
func (d *device) addStaying(stay span) {
	if len(d.Moves) == 0 || stay.from == forever {
		return
	}
	staying := d.totals.regions[d.life.Region].staying
	for i := range d.moments {
		m := &d.moments[i]
		if from, to := max(m.from, stay.from+handBackWithin), min(m.to, stay.to); from < to {
			staying.add(d.totals.tick(from-d.host.Offset), int64(m.couldGive()))
			staying.add(d.totals.tick(to-d.host.Offset), -int64(m.couldGive()))
		}
	}
}

// grantors returns the region that granted a plan, or for nil each that the device has been in.
func (d *device) grantors(g *grant) []int {
	regions := []int{d.life.Region}
	for _, move := range d.moves[d.life.ID] {
		if g == nil {
			regions = append(regions, move.Region)
		} else if g.version > move.After {
			regions[0] = move.Region
		}
	}
	return regions
}

func (d *device) firstHeldAfter(version uint64) time.Duration {
	for _, g := range d.grants {
		if g.version > version && g.held.to != 0 {
			return g.held.from
		}
	}
	return forever
}

// only returns a copy of some moments, in which those outside a span have nothing.
func only(moments []moment, s span) []moment {
	moments = slices.Clone(moments)
	for i, m := range moments {
		if !s.has(m.from) {
			moments[i] = moment{span: m.span, activation: -1}
		}
	}
	return moments
}

// joinedAfter reports whether the device was enrolled during the run, and not surely before a time.
func (d *device) joinedAfter(t time.Duration) bool {
	return d.host.Late && t < d.life.From.Sub(d.Zero)+actWithin
}
