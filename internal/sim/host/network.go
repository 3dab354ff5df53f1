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

	flights []flight // a heap, soonest first
	limit   int
	spare   [][]byte

	// Under Config.PacketRate, the lane may send one datagram every gap, and the next at free.
	gap  time.Duration
	free history.Time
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
	if len(n.flights) >= n.limit {
		return false
	}
	var buffer []byte
	if last := len(n.spare) - 1; last >= 0 {
		buffer = n.spare[last]
		n.spare = n.spare[:last]
	} else {
		buffer = make([]byte, 0, usualDatagram)
	}
	f.data = append(buffer, f.data...)

	// container/heap would allocate for every datagram.
	i := len(n.flights)
	n.flights = append(n.flights, f)
	for parent := (i - 1) / 2; i > 0 && f.lands < n.flights[parent].lands; i, parent = parent, (parent-1)/2 {
		n.flights[i] = n.flights[parent]
	}
	n.flights[i] = f
	return true
}

// land removes and returns a flight that is due. Its data is valid until the next launch.
func (n *network) land(now history.Time) (flight, bool) {
	if len(n.flights) == 0 || n.flights[0].lands > now {
		return flight{}, false
	}
	size := len(n.flights) - 1
	first, last, i := n.flights[0], n.flights[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && n.flights[child+1].lands < n.flights[child].lands {
			child++
		}
		if last.lands <= n.flights[child].lands {
			break
		}
		n.flights[i] = n.flights[child]
	}
	n.flights[i] = last
	n.flights = n.flights[:size]
	n.spare = append(n.spare, first.data[:0])
	return first, true
}
