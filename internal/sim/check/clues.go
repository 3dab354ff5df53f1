package check

import (
	"cmp"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file works out, from the faults alone, which replies are clues to when an activation happened
// (promise 10). The time in a reply is one if its leader, in that boot, could be reached for 5 s by the
// live meter, in the meter's boot that saw the dip. Wall clocks play no part, right or wrong.

// reachedFor is how long the meter must be able to reach a node, to read its clock.
const reachedFor = 5 * time.Second

// A meterBoot is a time for which the meter kept one monotonic clock.
type meterBoot struct {
	// saw are the times whose dips it saw: whenever it was live, and from the first time that it was live
	// for 5 s to the last, even if the operator had to import some of that.
	saw []span
	// unread are the times at which some node was running, with a clock that the meter could not read.
	unread []span
	// read are the clocks that it could read, and sound says that it had the right time at some moment.
	read  []nodeClock
	sound bool
}

// A nodeClock is the monotonic clock of one boot of a node.
type nodeClock struct {
	node int
	boot span
}

// findMeterBoots lists the meter's boots.
func (w *world) findMeterBoots() {
	always := span{-forever, w.Duration}
	// A meter that reads the wrong frequency, or has the wrong time, still reads the nodes' clocks.
	notLive := w.faultSpans(func(f history.Fault) bool { return f.Do == "meter" && f.Hz == 0 && f.By == 0 })
	wrongTime := w.faultSpans(func(f history.Fault) bool { return f.Do == "meter" && f.By != 0 })
	w.meterBoots = nil
	for _, boot := range always.less(w.faultSpans(func(f history.Fault) bool { return f.Do == "reboot_meter" })) {
		live := longEnough(boot.less(notLive))
		if len(live) == 0 {
			continue
		}
		b := meterBoot{
			saw:   append(boot.less(notLive), span{live[0].from, live[len(live)-1].to}),
			sound: len(boot.less(slices.Concat(notLive, wrongTime))) > 0,
		}
		for node := range w.nodeCount() {
			away := w.faultSpans(func(f history.Fault) bool { return slices.Contains(f.Nodes, node) && (stops(f) || f.Do == "pause") })
			reached := longEnough(boot.less(slices.Concat(notLive, away)))
			for _, nodeBoot := range w.bootsOf(node) {
				if slices.ContainsFunc(reached, func(s span) bool { return s.from < nodeBoot.to && nodeBoot.from < s.to }) {
					b.read = append(b.read, nodeClock{node, nodeBoot})
				} else {
					b.unread = append(b.unread, nodeBoot.less(away)...)
				}
			}
		}
		w.meterBoots = append(w.meterBoots, b)
	}
	for i := range w.meterBoots {
		if !w.isConnected(i) {
			w.meterBoots[i].saw = nil
		}
	}
}

// isConnected reports whether anything can say when a boot of the meter was: a time at which its own clock
// was right, or a node's clock that another boot also read. If not, nothing can say which dip it saw.
func (w *world) isConnected(i int) bool {
	boot := w.meterBoots[i]
	for j, other := range w.meterBoots {
		if j != i && slices.ContainsFunc(boot.read, func(c nodeClock) bool { return slices.Contains(other.read, c) }) {
			return true
		}
	}
	return boot.sound
}

func longEnough(spans []span) []span {
	return slices.DeleteFunc(spans, func(s span) bool { return s.to-s.from < reachedFor })
}

// isClue reports whether a reply that was heard at some time is a clue to an activation that began
// at another. The faults do not say which node led, so the meter must have read each that was up.
func (w *world) isClue(heard heardReply, began time.Duration) bool {
	crossing := span{began - actWithin, min(began, w.Duration)} // a device takes that long to notice
	i := slices.IndexFunc(w.meterBoots, func(b meterBoot) bool {
		return slices.ContainsFunc(b.saw, func(s span) bool { return s.covers(crossing) })
	})
	return i >= 0 && !slices.ContainsFunc(w.meterBoots[i].unread, span{heard.asked, heard.at + 1}.meets)
}

// bootsOf returns the times for which a node kept one monotonic clock.
func (w *world) bootsOf(node int) []span {
	return span{-forever, forever}.less(w.faultSpans(func(f history.Fault) bool {
		return w.Reboots && stops(f) && slices.Contains(f.Nodes, node)
	}))
}

// stops reports whether a fault ends its nodes' processes.
func stops(f history.Fault) bool {
	return slices.Contains([]string{"kill", "wipe", "rollback", "upgrade"}, f.Do)
}

// nodeCount counts the nodes, as far as the history shows. There are at least five.
func (w *world) nodeCount() int { return max(len(w.Nodes), 5) }

func (w *world) faultSpans(wanted func(history.Fault) bool) (spans []span) {
	for _, f := range w.Faults {
		if wanted(f) {
			spans = append(spans, w.lasting(f))
		}
	}
	return spans
}

// less returns what is left of a span outside the gaps. A gap of no length still cuts it in two.
func (s span) less(gaps []span) (left []span) {
	slices.SortFunc(gaps, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, gap := range gaps {
		if end := min(gap.from, s.to); s.from < end {
			left = append(left, span{s.from, end})
		}
		s.from = max(s.from, gap.to)
	}
	if s.from < s.to {
		left = append(left, s)
	}
	return left
}
