package timeline

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// With no live meter, an entry of the first leader is dated once the wall clocks are right.
func TestSettingTheWallClocksCorrectsEarlierLeadersOnlyAsFarAsIsProved(t *testing.T) {
	const s, day = time.Second, 24 * time.Hour
	type entry struct {
		at, wrong time.Duration
		leader    uint64
		rebooted  bool
	}
	for name, entries := range map[string][]entry{
		"they were a day slow":          {{0, -day, 1, true}, {9 * s, -day, 2, false}, {20 * s, -day, 3, false}, {60 * s, 0, 3, false}},
		"they were a day fast":          {{0, day, 1, true}, {9 * s, day, 2, false}, {60 * s, 0, 2, false}},
		"they were set in a failover":   {{0, day, 1, true}, {9 * s, 0, 2, false}},
		"they leapt, and were set back": {{0, 0, 1, true}, {5 * s, day, 1, false}, {9 * s, day, 2, false}, {60 * s, 0, 2, false}},
		"they stood in a power cut":     {{0, 0, 1, true}, {day + 9*s, -day, 2, true}, {day + 60*s, 0, 2, false}},
		"they drifted for a month":      {{0, 0, 1, true}, {9 * s, 0, 2, false}, {30 * day, 0, 2, false}, {30*day + s, 40 * s, 2, false}},
	} {
		var written, line Timeline
		var last time.Duration
		for i, e := range entries {
			r := Reading{Index: uint64(i + 1), Clock: e.leader, At: unit.Instant(e.at + time.Duration(e.leader)*time.Hour), Time: noon.Add(e.at + e.wrong)}
			if !e.rebooted {
				r.Within = e.at - last
			}
			written.Advance(r)
			last = e.at
		}
		r := wire.NewReader(written.Append(nil))
		if line.Read(&r); r.End() != nil {
			t.Fatal(r.End())
		}
		first := checkin.Moment{Era: line.EraOf(1), Time: noon.Add(entries[0].wrong)}
		if date := line.Map(Evidence{TrustWall: true}).Locate(first); date.Best != noon {
			t.Errorf("%s: the date is out by %v", name, date.Best.Sub(noon))
		}
	}
}
