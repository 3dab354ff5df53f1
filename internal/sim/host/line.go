package host

import (
	"math"
	"math/rand/v2"
	"time"

	"prearm/internal/sim/history"
)

// A line is one home's connection to the internet: what the network remembers
// of that home from one packet to the next.
type line struct {
	seed uint64
	// slowness is the home's fixed part of the logarithm of a round trip, in standard deviations.
	slowness float64
	// port counts the changes of the home's public port, and nextRebind is when the next is due.
	// nextRebind is zero until the first packet.
	port       uint8
	nextRebind history.Time
}

// A direction is the way that a datagram travels.
type direction uint64

const (
	toCluster direction = iota
	toHome
)

func newLine(deviceSeed uint64) line {
	const stream = 0x6c696e65 // "line", to keep these draws apart from the home's
	random := rand.New(rand.NewPCG(deviceSeed, stream))
	return line{seed: random.Uint64(), slowness: random.NormFloat64()}
}

// copies draws how many of one datagram arrive, if it travels at the given time.
func (n *network) copies(l *line, way direction, at history.Time) int {
	switch {
	case n.loses(l, way, at):
		return 0
	case n.Duplicate > 0 && n.random.Float64() < n.Duplicate:
		return 2
	default:
		return 1
	}
}

// loses reports whether a datagram is lost. With bursts, each direction of a
// line is either up or down for a whole period, and the periods of different
// homes are not in step.
func (n *network) loses(l *line, way direction, at history.Time) bool {
	switch {
	case n.Loss == 0:
		return false
	case n.Burst == 0:
		return n.random.Float64() < n.Loss
	}
	seed := mix(l.seed, uint64(way))
	period := (uint64(at) + seed%uint64(n.Burst)) / uint64(n.Burst)
	return fraction(mix(seed, period)) < n.Loss
}

// oneWay draws half of a round trip. The reply takes the other half: two
// separate draws would thin the tail that the scenario asks for.
func (n *network) oneWay(l *line) time.Duration {
	if n.sigma == 0 {
		return n.RTT / 2
	}
	deviations := math.Sqrt(n.Sticky)*l.slowness + math.Sqrt(1-n.Sticky)*n.random.NormFloat64()
	return time.Duration(float64(n.RTT) / 2 * math.Exp(n.sigma*deviations))
}

// port returns the number of the public port that a home has now.
func (n *network) port(l *line, now history.Time) uint8 {
	if n.Rebind == 0 {
		return l.port
	}
	if l.nextRebind == 0 {
		l.nextRebind = now.Add(n.untilRebind())
	}
	if now >= l.nextRebind {
		l.port++
		l.nextRebind = now.Add(n.untilRebind())
	}
	return l.port
}

func (n *network) untilRebind() time.Duration {
	return time.Duration(n.random.ExpFloat64() * float64(n.Rebind))
}
