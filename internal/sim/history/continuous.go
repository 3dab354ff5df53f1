package history

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// This file has the part of a history that is about a continuous product, such as FCR-N.

// Continuous is what was sold of it.
type Continuous struct {
	Product string `json:"product"`
	// Sales are in order, and do not overlap.
	Sales []ContinuousSale `json:"sales"`
}

// A ContinuousSale's times count from Run.Zero.
type ContinuousSale struct {
	At     time.Duration `json:"at_ns"`
	Until  time.Duration `json:"until_ns"`
	Shares []unit.Watts  `json:"shares_w"` // in the order of the regions
}

// Quarters is what the API said of it at the end of the run.
type Quarters struct {
	Records []QuarterRecord `json:"records"`
	Scores  []QuarterScore  `json:"scores"`
	// Logs are in the order of the regions, and leave out their gaps.
	Logs [][]LoggedSecond `json:"logs"`
}

// A QuarterRecord is one home's record of one quarter-hour. Its watts are means over the whole of that.
type QuarterRecord struct {
	From   unit.UTC   `json:"from_ms"`
	Device uint64     `json:"device"`
	Status string     `json:"status"`
	Length int        `json:"length_s"`
	Up     unit.Watts `json:"up_w"`
	Down   unit.Watts `json:"down_w"`
}

// A QuarterScore is one group's score. Its error is null if it was unknown.
type QuarterScore struct {
	From  unit.UTC `json:"from_ms"`
	Group string   `json:"group,omitempty"`
	Gaps  int      `json:"gap_s"`
	Error *float64 `json:"error"`
}

// A LoggedSecond is a second of a region's measured log. Gives is its baseline less its draw.
type LoggedSecond struct {
	At      unit.UTC   `json:"at_ms"`
	Armed   unit.Watts `json:"armed_w"`
	Covered unit.Watts `json:"covered_w"`
	Gives   unit.Watts `json:"gives_w"`
}

// A ContinuousRecord is one fact about a device's continuous plan. Fields that its kind lacks are zero.
type ContinuousRecord struct {
	At   Time
	Kind Kind

	Request uint64 // Stated, Granted, Tallied, TalliesSaved
	Version uint64 // Stated, Takes
	// Watts is the offer of Stated, the share of Granted and Takes, what Follows gives, and what Sustains could hold.
	Watts       int64
	Lease       time.Duration // Granted
	Asked, Draw int64         // Follows
	Tally       Tally         // Tallied
}

// A Tally is as the device sent it.
type Tally struct {
	Number  uint64
	From    unit.UTC
	Seconds int
}

func (l *Lane) sentContinuous(at Time, i int, r *checkin.Request) {
	if s := &r.Continuous; s.Product != 0 {
		l.write(Stated, at, i, int64(r.Number), int64(s.Version), int64(s.Offer))
	}
	for j := range r.Tallies {
		t := &r.Tallies[j]
		l.write(Tallied, at, i, int64(r.Number), int64(t.Number), int64(t.From.Time), int64(t.Length/time.Second))
	}
}

func (l *Lane) gotContinuous(at Time, i int, r *checkin.Reply) {
	if g := &r.Continuous; g.Product != 0 {
		l.write(Granted, at, i, int64(r.Number), int64(g.Watts), g.Lease.Microseconds())
	}
	if r.TalliesSaved {
		l.write(TalliesSaved, at, i, int64(r.Number))
	}
}

// Takes records that the device took a continuous plan, in place of any other. The end of its lease is not recorded.
func (l *Lane) Takes(at Time, i int, version checkin.Number, share unit.Watts) {
	l.write(Takes, at, i, int64(version), int64(share))
}

// Follows records how much less the battery is commanded to draw for that plan, how much less it truly draws, and its draw.
// No change of the first two is left out.
func (l *Lane) Follows(at Time, i int, asked, gives, draw unit.Watts) {
	l.write(Follows, at, i, int64(asked), int64(gives), int64(draw))
}

// Sustains records, from the physics, how much of its continuous share the battery could follow both ways.
// A change of under 1% may be left out.
func (l *Lane) Sustains(at Time, i int, watts unit.Watts) { l.write(Sustains, at, i, int64(watts)) }

func unpackContinuous(at Time, kind Kind, f *varints) ContinuousRecord {
	r := ContinuousRecord{At: at, Kind: kind}
	switch kind {
	case Stated:
		r.Request, r.Version, r.Watts = f.uint(), f.uint(), f.next()
	case Tallied:
		r.Request, r.Tally = f.uint(), Tally{f.uint(), unit.UTC(f.next()), int(f.next())}
	case Granted:
		r.Request, r.Watts, r.Lease = f.uint(), f.next(), time.Duration(f.next())*time.Microsecond
	case TalliesSaved:
		r.Request = f.uint()
	case Takes:
		r.Version, r.Watts = f.uint(), f.next()
	case Follows:
		r.Asked, r.Watts, r.Draw = f.next(), f.next(), f.next()
	default:
		r.Watts = f.next()
	}
	return r
}
