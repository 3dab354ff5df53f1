// Package balance says which gateway each home uses, so that in a storm every node is done at the same
// time, however unlike their machines are.
//
// All the homes of a shard have the same five gateways. So a node forwards to only a few shards, however
// large the cluster is. A home prefers one of the five, and each shard's homes are divided among them to
// suit the nodes' costs.
package balance

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/storm"
	"prearm/protocol/checkin"
)

const (
	// MaxRatio bounds a node's part of the homes, either way, against the equal part. Wrong parts are
	// worse than equal ones, and a node may be wrong about itself, or stolen. With fewer shards
	// than nodes, the sets of gateways may allow no part within the bound.
	MaxRatio = 3
	// worthwhilePercent is how much shorter the storm must get for homes to be moved. Measurements differ by less.
	worthwhilePercent = 8
	// underusedPercent is how many more homes one node must be able to take, for them to be moved
	// even so. In a large cluster, one machine that has recovered shortens the storm very little.
	underusedPercent = 40
	// fittingRounds is enough to fit the shards' divisions to the nodes' parts within 1%.
	fittingRounds = 200
)

// Costs are what one home's storm takes of each node: see [storm.Machine.HomeCost]. A node that is
// not listed is taken to be like the median of the rest.
type Costs map[topology.NodeID]time.Duration

// Sizes are how many homes each shard has.
type Sizes map[checkin.ShardID]int

// A Basis is the measurements by which homes are divided.
type Basis struct {
	Costs Costs `json:",omitempty"`
	Sizes Sizes `json:",omitempty"`
}

// A Plan divides the homes among the nodes. It is never changed once it is made.
type Plan struct {
	// Homes is how many homes prefer each node. Mean is the equal part.
	Homes map[topology.NodeID]float64
	Mean  float64
	// Seats is how many shards with homes the mean node holds. Only [Plan.With] sets it.
	Seats float64

	shards map[checkin.ShardID]*division
}

// A division is one shard's homes, by the gateway that they prefer.
type division struct {
	gateways topology.Seats
	homes    [topology.Voters]float64
	total    float64
	avoid    [topology.Voters]checkin.Avoid
}

// New returns the plan for a topology. Every node works out the same from the same fleet config.
// Until the shards have been measured, it goes by what the regions were founded for. Absent nodes get no homes.
func New(t topology.Topology, basis Basis, absent ...topology.NodeID) *Plan {
	p := &Plan{Homes: map[topology.NodeID]float64{}, shards: map[checkin.ShardID]*division{}}
	var divisions []*division
	var total float64
	for _, region := range t.Regions {
		for _, id := range region.Shards {
			size := region.Devices / len(region.Shards)
			if len(basis.Sizes) > 0 {
				size = basis.Sizes[id]
			}
			d := &division{gateways: t.Gateways(id), total: float64(max(size, 1))} // homes may come to an empty shard
			for i, node := range d.gateways {
				d.avoid[i] = toAvoid(t, d.gateways, node, absent)
				if node != topology.Nobody && !slices.Contains(absent, node) {
					d.homes[i] = 1
				}
			}
			p.shards[id] = d
			divisions = append(divisions, d)
			total += d.total
		}
	}
	p.addUp(divisions)
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(p.Homes)), func(n topology.NodeID) bool { return slices.Contains(absent, n) })
	if len(nodes) == 0 {
		return p
	}
	p.Mean = total / float64(len(p.Homes))
	p.fit(divisions, wantedHomes(nodes, basis.Costs, total/float64(len(nodes))))
	return p
}

// wantedHomes returns how many homes each node should have for all to be done at once, within MaxRatio of the mean.
func wantedHomes(nodes []topology.NodeID, costs Costs, mean float64) map[topology.NodeID]float64 {
	wanted := make(map[topology.NodeID]float64)
	// The homes that the nodes can take grow with the length of the storm, so search for that by halves.
	tooShort, longEnough := time.Duration(0), 24*time.Hour
	for longEnough-tooShort > time.Nanosecond {
		length, sum := (tooShort+longEnough)/2, 0.0
		for _, n := range nodes {
			wanted[n] = min(max(storm.HomesWithin(length, costs.of(n), mean), mean/MaxRatio), mean*MaxRatio)
			sum += wanted[n]
		}
		if sum < mean*float64(len(nodes)) {
			tooShort = length
		} else {
			longEnough = length
		}
	}
	return wanted
}

func (c Costs) of(n topology.NodeID) time.Duration {
	if cost := c[n]; cost > 0 {
		return cost
	}
	known := slices.Sorted(maps.Values(c))
	if len(known) == 0 {
		return storm.Machine{}.HomeCost()
	}
	return max(known[len(known)/2], 1)
}

// fit scales the divisions to the nodes' parts and to the shards' sizes in turn, which is iterative
// proportional fitting. If the sets of gateways allow no exact fit, the shards' sizes win.
func (p *Plan) fit(divisions []*division, wanted map[topology.NodeID]float64) {
	for range fittingRounds {
		for _, d := range divisions {
			var sum float64
			for i, node := range d.gateways {
				if d.homes[i] > 0 {
					d.homes[i] *= wanted[node] / p.Homes[node]
					sum += d.homes[i]
				}
			}
			for i := range d.homes {
				d.homes[i] *= d.total / cmp.Or(sum, 1)
			}
		}
		p.addUp(divisions)
	}
}

func (p *Plan) addUp(divisions []*division) {
	clear(p.Homes)
	for _, d := range divisions {
		for i, node := range d.gateways {
			if node != topology.Nobody {
				p.Homes[node] += d.homes[i]
			}
		}
	}
}

// Gateways returns a device's gateways, with the one that it is to prefer first. Nodes that are not up
// go last. The order of the rest differs from device to device, so a dead node's homes spread evenly.
func (p *Plan) Gateways(id checkin.DeviceID, up func(topology.NodeID) bool) (gateways checkin.Gateways) {
	d := p.shards[id.Shard()]
	if d == nil {
		return gateways
	}
	// The low bits of an id are a hash of the device's name.
	first, rest := 0, d.total*float64(uint16(id))/(1<<16)
	for ; first < topology.Voters-1 && rest >= d.homes[first]; first++ {
		rest -= d.homes[first]
	}
	stride := 1 + int(uint8(id>>16))%(topology.Voters-1) // five is prime, so any stride reaches them all
	next := 0
	for _, wantUp := range [...]bool{true, false} {
		for i := range topology.Voters {
			if node := d.gateways[(first+i*stride)%topology.Voters]; node != topology.Nobody && up(node) == wantUp {
				gateways[next] = uint16(node)
				next++
			}
		}
	}
	return gateways
}

// Part returns the part of all homes that prefer a node, from 0 to 1.
func (p *Plan) Part(n topology.NodeID) float64 {
	return p.Homes[n] / max(p.Mean*float64(len(p.Homes)), 1)
}

// With returns the nodes' loads under this plan if the shards have so many homes, and not those that it was made for.
func (p *Plan) With(homes Sizes) *Plan {
	actual := &Plan{Homes: map[topology.NodeID]float64{}, shards: p.shards}
	for _, id := range slices.Sorted(maps.Keys(p.shards)) {
		d := p.shards[id]
		for i, node := range d.gateways {
			if node != topology.Nobody {
				actual.Homes[node] += float64(homes[id]) * d.homes[i] / d.total
			}
		}
		actual.Seats += float64(min(homes[id], 1)*topology.Voters) / float64(len(p.Homes))
		actual.Mean += float64(homes[id]) / float64(len(p.Homes))
	}
	return actual
}

// Avoid returns the gateways that a device should not turn to if the given one is silent: those that
// are astray, which it has no way to reach, then those that are absent, and the one that would be lost with it.
func (p *Plan) Avoid(id checkin.DeviceID, home topology.NodeID, astray ...topology.NodeID) (avoid checkin.Avoid) {
	d := p.shards[id.Shard()]
	if d == nil {
		return avoid
	}
	if i := slices.Index(d.gateways[:], home); i >= 0 {
		avoid = d.avoid[i]
	}
	for _, node := range astray {
		if node != home && uint16(node) != avoid[0] && slices.Contains(d.gateways[:], node) {
			avoid = checkin.Avoid{uint16(node), avoid[0]}
		}
	}
	return avoid
}

func toAvoid(t topology.Topology, gateways topology.Seats, home topology.NodeID, absent []topology.NodeID) (avoid checkin.Avoid) {
	var gone, beside []uint16
	here, _ := t.Node(home)
	for _, id := range gateways {
		switch there, exists := t.Node(id); {
		case !exists, id == home:
		case slices.Contains(absent, id):
			gone = append(gone, uint16(id))
		case there.Zone == here.Zone:
			beside = append(beside, uint16(id))
		}
	}
	if len(beside) == 1 { // the loss of a larger zone is not survived in any case
		gone = append(gone, beside...)
	}
	copy(avoid[:], gone)
	return avoid
}

// Storm returns how long a storm would keep the slowest node busy, if the nodes had the given costs.
func (p *Plan) Storm(costs Costs) (longest time.Duration) {
	for n, homes := range p.Homes {
		longest = max(longest, storm.Length(costs.of(n), homes, p.Mean))
	}
	return longest
}

// WorthMoving reports whether homes should be moved from this plan to one for new measurements.
func (p *Plan) WorthMoving(t topology.Topology, measured Basis) bool {
	next := New(t, measured)
	if len(measured.Sizes) > 0 {
		p, next = p.With(measured.Sizes), next.With(measured.Sizes)
	}
	now, then := p.Storm(measured.Costs), next.Storm(measured.Costs)
	if now <= storm.MinResendDelay {
		return false
	}
	for n, homes := range next.Homes {
		if homes*100 > p.Homes[n]*(100+underusedPercent) {
			return true
		}
	}
	return then*100 < now*(100-worthwhilePercent)
}
