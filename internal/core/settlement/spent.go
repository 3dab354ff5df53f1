package settlement

import (
	"time"

	"prearm/protocol/unit"
)

// A step is owed for its endurance, and then not again before its release. If frequency touched the trigger well before it
// passed, each sound home responds from one time or from the other, and no tick is owed by all. Yet every home owes one whole
// response. So what may have ended is excused only as far as the fleet has given it.

// unspent returns what a step owes at each tick, if only the responses that the series shows have ended.
func (c *Chart) unspent(d duty, from int) []unit.Watts {
	last := d.readBy(sensors[0])
	owed := c.owedInEvent(last, last.depths(c.frequency).least, from)
	added := d.share - c.terms.leastShare(d) // that may all have gone to homes that had responded already
	for i, spent := range c.spent(d) {
		owed[i] = max(owed[i]-spent-added, 0)
	}
	return owed
}

// spent returns, for each tick, the most of a duty's share that can have served its endurance, and not be owed again.
// Power that ends at a tick ran at each tick of its time, and was not among what had ended by then.
func (c *Chart) spent(d duty) []unit.Watts {
	shortest, longest := d.endurance(c.terms.kin(d), Span{c.From, endOfTime})
	atFull := max(int(shortest/Tick)-d.lagTicks()-100/slowRampPercent, 1)
	may, must := d.readBy(levelMargin).depths(c.frequency).most, d.readBy(sensors[0]).depths(c.frequency).least
	given, spent := runningMost(c.Response, errorTicks, +1), make([]unit.Watts, len(c.Response))

	begun := window{ticks: atFull - 1, sign: -1}
	ended, most, crossed := d.share, d.share, 0 // before the chart, anything can have happened
	var released unit.Watts                     // it waits for the next crossing
	var calm time.Duration
	for i := range spent {
		if start := i - atFull; start >= 0 && may[start] >= 0 {
			crossed = start
		}
		if i-crossed <= int((longest+time.Second)/Tick) {
			ended = min(most, d.share)
		}
		wasCalm := calm > d.Dwell+timeMargin
		if calm = d.calmAfter(calm, may[i]); wasCalm && calm == 0 {
			released, ended = min(released+ended, d.share), 0
		}
		if must[i] >= 0 {
			released = 0
		}
		spent[i], most = ended+released, begun.add(i, ended+given[i])
	}
	return spent
}

// leastShare returns the least that any of the terms sold of a duty's product.
func (t terms) leastShare(d duty) unit.Watts {
	least := d.share
	for _, s := range t.stages {
		var share unit.Watts
		for _, other := range s.duties {
			if other.sold == d.sold {
				share += other.share
			}
		}
		least = min(least, share)
	}
	return least
}
