package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/sys/known"
)

// Line 17. The lease is the default, but frequent check-ins make the north's leases end close together.
func TestAFastHandOverLeavesNoHole(t *testing.T) {
	if known.Bug(t, "K60", "the reserve fell to") {
		return
	}
	terms := static
	terms.CheckIn = 4 * time.Second
	w := newWorld(t, 4, terms, 200, 800)
	w.run(30 * time.Second)
	w.regions[0].cut = true
	least := 100.0
	w.run(terms.Lease+20*time.Second, func() { least = min(least, w.reserve()) })
	if least < 97 {
		t.Errorf("the reserve fell to %.1f%%", least)
	}
}

// Line 15. The envelope allows leases of an hour, as the first release's did. A fifth of the homes withdraw their offers.
func TestHomesAreReplacedTwoLeasesAfterARestore(t *testing.T) {
	if known.Bug(t, "K65", "learning: true. The region can deliver only") {
		return
	}
	w := armed(t, 1, static, 200)
	r := w.regions[0]
	w.reorder(r, func(a *directive.Assignment) { a.LongestLease = time.Hour })
	w.restore(r, r.Snapshot())
	for _, h := range r.homes[:40] {
		h.offer = 0
	}
	if w.run(2 * static.Lease); w.deliverable(r) < 97 {
		t.Errorf("learning: %v. The region can deliver only %.0f%%, with %d W on offer", r.Summary().Learning, w.deliverable(r), r.Summary().Offered)
	}
}
