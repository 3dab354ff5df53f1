package fleet

import (
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

const (
	maxLinks = 256
	// maxAhead is the largest error that a link may state: a century.
	maxAhead = timeline.Millis(100 * 365 * 24 * time.Hour / time.Millisecond)
)

// A Link gives the operator's word on how far cluster time was out. It replaces the links that it overlaps.
type Link struct {
	timeline.Link
	// Remove only takes those links away.
	Remove bool `json:",omitempty"`
	Reason string
}

func (b *Books) link(l *Link) (string, *Refusal) {
	told := l.Told
	if told.From <= 0 || told.From > told.To || told.To > unit.LastUTC || l.Ahead < -maxAhead || l.Ahead > maxAhead {
		return "", refuse(Invalid, "from %v to %v: give a period with from before to, and an error of under a century", told.From, told.To)
	}
	links := slices.DeleteFunc(slices.Clone(b.Meter.Links), func(old timeline.Link) bool { return old.Told.Meets(told) })
	removed := len(b.Meter.Links) - len(links)
	if l.Remove {
		b.Meter.Links, b.Corrections = links, b.Corrections+1
		return fmt.Sprintf("removed %d links of cluster time from %v to %v (%s)", removed, told.From, told.To, l.Reason), nil
	}
	if len(links) == maxLinks {
		return "", refuse(Conflict, "there are already %d links: remove those whose statements are closed, with prearm clock link --remove", maxLinks)
	}
	b.Meter.Links, b.Corrections = append(links, l.Link), b.Corrections+1
	return fmt.Sprintf("linked cluster time from %v to %v to the trace, as %v ahead of it, in place of %d links (%s)",
		told.From, told.To, time.Duration(l.Ahead)*time.Millisecond, removed, l.Reason), nil
}

func (b *Books) trustWall(trust bool) string {
	b.Meter.TrustWall = trust
	if trust {
		return "declared that there is no live meter, so reports are placed by the nodes' wall clocks"
	}
	return "declared that there is a live meter, so reports are placed by its readings of the nodes' clocks"
}
