package availability

import (
	"math"
	"slices"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// maxArmedParts bounds the parts of a span.
const maxArmedParts = 16

// An armedPart is a stretch of an armedSpan.
type armedPart struct {
	length     time.Duration
	wattMillis int64
	highest    unit.Watts
	// disowned is the most of wattMillis that devices held which were disowned since.
	disowned int64
}

// armedParts follow each other from the start of their span to its end.
type armedParts []armedPart

func (p armedPart) joined(next armedPart) armedPart {
	return armedPart{p.length + next.length, p.wattMillis + next.wattMillis, max(p.highest, next.highest), p.disowned + next.disowned}
}

// slack is the most by which a piece of it can be overstated by its highest floor.
func (p armedPart) slack() int64 { return int64(p.highest)*p.length.Milliseconds() - p.wattMillis }

// with adds a part. If that makes too many, it joins the two that lose least for their age: most news is only a moment late.
// Two that meet at seam, from the span's start, stay apart.
func (parts armedParts) with(next armedPart, seam time.Duration) armedParts {
	if parts = append(parts, next); len(parts) <= maxArmedParts {
		return parts
	}
	var age, length time.Duration
	for _, p := range parts {
		length += p.length
	}
	best, least := 0, math.Inf(1)
	for i := len(parts) - 2; i >= 0; i-- {
		age += parts[i+1].length
		if loss := float64(parts[i].joined(parts[i+1]).slack()) / float64(age+time.Millisecond); loss <= least && length-age != seam {
			best, least = i, loss
		}
	}
	parts[best] = parts[best].joined(parts[best+1])
	return slices.Delete(parts, best+1, best+2)
}

// coarse joins the parts over which the floor was steady to within a five-hundredth, but for two that meet at seam.
func (parts armedParts) coarse(seam time.Duration) (kept armedParts) {
	var at time.Duration
	for _, p := range parts {
		if last := len(kept) - 1; last >= 0 && at != seam && kept[last].joined(p).slack() <= kept[last].joined(p).wattMillis/500 {
			kept[last] = kept[last].joined(p)
		} else {
			kept = append(kept, p)
		}
		at += p.length
	}
	return kept
}

// disown notes some watts as disowned between two times from the span's start.
func (parts armedParts) disown(from, to time.Duration, most unit.Watts) {
	for i := range parts {
		p := &parts[i]
		p.disowned += int64(most) * max(min(to, p.length)-max(from, 0), 0).Milliseconds()
		from, to = from-p.length, to-p.length
	}
}

// leastIntegral returns the least that the floor's integral can be between two true times, leaving out some time.
func (parts armedParts) leastIntegral(begins, first, last unit.UTC, unmet ranges) (sum int64) {
	for _, p := range parts {
		ends := begins.Add(p.length)
		if from, to := max(begins, first), min(ends, last); from < to {
			rest := p.length - to.Sub(from) + unmet.within(from, to)
			sum += max(p.wattMillis-int64(p.highest)*rest.Milliseconds(), 0)
		}
		begins = ends
	}
	return sum
}

func (parts armedParts) append(b []byte) []byte {
	return wire.List(b, parts, func(b []byte, p armedPart) []byte {
		return wire.Uint(wire.Uint(wire.Uint(wire.Millis(b, p.length), p.wattMillis), p.highest), p.disowned)
	})
}

func readArmedPart(r *wire.Reader) armedPart {
	return armedPart{length: r.Millis(), wattMillis: int64(r.Uint()), highest: unit.Watts(r.Uint()), disowned: int64(r.Uint())}
}
