package host

import (
	"math"
	"math/rand/v2"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
)

// A network is what lies between a lane's devices and its socket.
type network struct {
	scenario.Network
	sigma  float64 // the standard deviation of the logarithm of a round trip
	random *rand.Rand

	// landings is a heap, soonest first. It is kept apart from the flights, so that it stays in the processor's cache.
	landings []landing
	flights  []flight
	spare    []int32 // the flights that have landed
	limit    int

	// Under Config.PacketRate, the lane may send one datagram every gap, and the next at free.
	gap  time.Duration
	free history.Time
}

type landing struct {
	at     history.Time
	flight int32
}

// A flight is a datagram on its way, in either direction.
type flight struct {
	lands   history.Time
	way     time.Duration // how long a request takes, and so its reply
	reached history.Time  // when a reply reached the socket
	data    []byte
	site    int32
	gateway int16
	port    uint8 // the home's, when the request left
	inbound bool
	queued  bool // it has had its turn under Config.PacketRate
}

func newNetwork(model scenario.Network, random *rand.Rand, limit int) network {
	const z99 = 2.3263
	n := network{Network: model, random: random, limit: limit}
	if model.RTT > 0 && model.RTTP99 > model.RTT {
		n.sigma = math.Log(float64(model.RTTP99)/float64(model.RTT)) / z99
	}
	return n
}

// turn reserves the next time at which Config.PacketRate lets the lane send.
func (n *network) turn(now history.Time) history.Time {
	at := max(now, n.free)
	n.free = at.Add(n.gap)
	return at
}

// launch copies a datagram into the network, unless that is full.
func (n *network) launch(f flight) bool {
	if len(n.landings) >= n.limit {
		return false
	}
	added := landing{at: f.lands, flight: int32(len(n.flights))}
	if last := len(n.spare) - 1; last >= 0 {
		added.flight, n.spare = n.spare[last], n.spare[:last]
	} else {
		n.flights = append(n.flights, flight{data: make([]byte, 0, usualDatagram)})
	}
	f.data = append(n.flights[added.flight].data[:0], f.data...)
	n.flights[added.flight] = f

	// container/heap would allocate for every datagram.
	i := len(n.landings)
	n.landings = append(n.landings, added)
	for parent := (i - 1) / 2; i > 0 && added.at < n.landings[parent].at; i, parent = parent, (parent-1)/2 {
		n.landings[i] = n.landings[parent]
	}
	n.landings[i] = added
	return true
}

// land removes and returns a flight that is due. Its data is valid until the next launch.
func (n *network) land(now history.Time) (flight, bool) {
	if n.next(now) == nil {
		return flight{}, false
	}
	size := len(n.landings) - 1
	first, last, i := n.landings[0], n.landings[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && n.landings[child+1].at < n.landings[child].at {
			child++
		}
		if last.at <= n.landings[child].at {
			break
		}
		n.landings[i] = n.landings[child]
	}
	n.landings[i] = last
	n.landings = n.landings[:size]
	n.spare = append(n.spare, first.flight)
	return n.flights[first.flight], true
}

// next returns the flight that land would, or nil.
func (n *network) next(now history.Time) *flight {
	if len(n.landings) == 0 || n.landings[0].at > now {
		return nil
	}
	return &n.flights[n.landings[0].flight]
}
