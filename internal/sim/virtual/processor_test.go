package virtual

import (
	"sync"
	"time"

	"prearm/internal/node"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/scenario"
	"prearm/internal/sim/uplink"
)

// bytesPerPacket is how much of the log takes as long to apply as a home's packet takes to handle: see journal/storm-costs.md.
const bytesPerPacket = 100

// A processor makes computing take time, while a starve fault strikes a machine whose link has a rate. A whole
// processor is taken to handle as many packets as that link carries, as on real machines, where the two run out together.
// Homes' packets and the log's entries each queue for what is left of it. Calls between nodes wait only for its next turn.
type processor struct {
	packets *uplink.Link

	mu      sync.Mutex
	rate    int // zero while computing takes no time
	applied time.Time
}

func (p *processor) setRate(packetsPerS int) {
	p.packets.SetRate(packetsPerS)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rate = packetsPerS
}

// wrap puts a world's datagrams behind the processor.
func (p *processor) wrap(w node.World, mesh string) node.World {
	w.ListenUDP = p.packets.Wrap(w, mesh).ListenUDP
	return w
}

// apply returns when the processor has got through an entry, and those of other groups that came before it.
func (p *processor) apply(entry []byte) {
	p.mu.Lock()
	var wait time.Duration
	if p.rate > 0 {
		wait = max(time.Until(p.applied), 0) + time.Duration(len(entry))*time.Second/time.Duration(bytesPerPacket*p.rate)
		p.applied = time.Now().Add(wait)
	}
	p.mu.Unlock()
	if wait > 0 {
		time.Sleep(wait)
	}
}

// starve follows the faults that take a machine's processor.
func (c *cluster) starve(b fault.Blow) {
	if b.Fault.Do != scenario.Starve || !c.starved {
		return
	}
	left := int(float64(c.layout.Rate(b.Node)) * (1 - b.Fault.Share))
	if b.Undone {
		left = 0
	}
	c.machines[b.Node].processor.setRate(left)
}
