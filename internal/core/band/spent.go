package band

import (
	"time"

	"prearm/protocol/unit"
)

// A step is owed for its endurance, and then not again before its release. If frequency touched the trigger well before it
// passed, each sound home responds from one time or from the other, and no tick is owed by all. Yet every home owes one whole
// response. So what may have ended is excused only as far as the fleet has given it.

// unspent returns what a step owes at each tick, if only the responses that the series shows have ended.
func (e *event) unspent(d duty, from int) []unit.Watts {
	last := d.readBy(sensors[0])
	owed := e.owedInEvent(last, last.depths(e.Frequency).Least, from)
	added := d.share - e.leastShare(d) // that may all have gone to homes that had responded already
	for i, spent := range e.spent(d) {
		owed[i] = max(owed[i]-spent-added, 0)
	}
	return owed
}

// spent returns, for each tick, the most of a duty's share that can have served its endurance, and not be owed again.
// Power that ends at a tick ran at each tick of its time, and was not among what had ended by then.
func (e *event) spent(d duty) []unit.Watts {
	shortest, longest := d.endurance(e.kin(d), span{e.From, unit.LastUTC})
	atFull := max(int(shortest/Tick)-d.lagTicks()-100/slowRampPercent, 1)
	may, must := d.readBy(LevelMargin).depths(e.Frequency).Most, d.readBy(sensors[0]).depths(e.Frequency).Least
	given, spent := runningMost(e.Response, errorTicks, +1), make([]unit.Watts, len(e.Response))

	begun := window{ticks: atFull - 1, sign: -1}
	ended, most, crossed := d.share, d.share, 0 // before the first tick, anything can have happened
	var released unit.Watts                     // it waits for the next crossing
	var calm time.Duration
	for i := range spent {
		if start := i - atFull; start >= 0 && may[start] >= 0 {
			crossed = start
		}
		if i-crossed <= int((longest+time.Second)/Tick) {
			ended = min(most, d.share)
		}
		wasCalm := calm > d.Dwell+TimeMargin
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
func (e *event) leastShare(d duty) unit.Watts {
	least := d.share
	for _, s := range e.stages {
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
