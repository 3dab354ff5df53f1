package notary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/packing"
	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/protocol/wire"
)

const (
	methodVouch = "shard/vouch"

	// patience is how long a leader waits for one seat before it asks another too, beyond what its own check and its own link take.
	// It looks so many times meanwhile, since that link's queue comes and goes.
	patience, looks = 150 * time.Millisecond, 3
	// gatheringTime is when it goes on with the vouchers that it has.
	gatheringTime = checkingTime + time.Second
	// shunningTime is how long a seat that failed it is asked last.
	shunningTime = 10 * time.Second
)

// A Case is what an entry must carry for its reports to be filed: see [shard.Entry].
type Case struct {
	CheckIns  shard.Batch
	Directory []byte
	Vouchers  []proof.Voucher
	// Packed, unless nil, is CheckIns as the other nodes that gave Vouchers were sent them.
	Packed packing.Part
}

// Prove makes the case for a batch, for as long as this node leads its shard. It reuses the batch's memory.
// A request that gets too few vouchers is served without its reports, so its device keeps them and sends them again.
func (n *Notary) Prove(ctx context.Context, id shard.ID, sent shard.Batch, leading func() bool) (Case, error) {
	g := gathering{Notary: n, id: id, docket: n.open(sent), leading: leading, tally: proof.Tally{Verify: n.Verify}}
	defer dockets.Put(g.docket)
	if err := n.cfg.Read(ctx, id, func(state *shard.Shard) { g.tally.Signers = state.Signers() }); err != nil {
		return Case{}, err
	}
	var c Case
	if d := n.cfg.Directory(); d != nil && d.Serial > g.tally.Signers.Serial {
		c.Directory, g.tally.Signers = d.Signed, proof.SignersOf(d)
	}
	if len(g.docket.claims) > 0 {
		if err := g.gather(ctx); err != nil {
			return Case{}, err
		}
	}
	c.CheckIns, c.Vouchers, c.Packed = append(sent[:0], g.docket.batch...), g.tally.Counted, g.packed
	return c, nil
}

// A gathering is a leader's search for the vouchers of one entry.
type gathering struct {
	*Notary
	id      shard.ID
	docket  *docket
	packed  packing.Part // the docket's batch
	leading func() bool
	tally   proof.Tally

	seats           []topology.NodeID // the others, in the order in which to ask them
	asked, answered int
	answers         chan proof.Voucher
	// disputed says that a seat has left out a claim, so that later questions have signatures too. Each seat may get one of those.
	disputed bool
}

// gather checks the claims while another seat does. It asks more seats only if that one is slow, or leaves a claim out.
func (g *gathering) gather(ctx context.Context) error {
	asking, stop := context.WithTimeout(ctx, gatheringTime+g.slack())
	defer stop()
	g.seats, g.packed = g.otherSeats(g.id), packing.NewPart(g.docket.batch)
	g.answers = make(chan proof.Voucher, 2*len(g.seats))
	g.askNext(asking)

	began := time.Now()
	genuine, err := g.check(ctx, g.id, g.docket)
	if err != nil {
		return err
	}
	if len(genuine) > 0 {
		g.tally.Batch = g.docket.batch.Hash(g.id)
		g.tally.Add(g.vouch(g.tally.Batch, genuine))
	}
	checking, since := time.Since(began), time.Now()
	look := time.NewTicker(patience / looks)
	defer look.Stop()
	for g.answered < g.asked && len(g.unproved()) > 0 && asking.Err() == nil && g.leading() {
		select {
		case v := <-g.answers:
			if !g.count(ctx, v) {
				g.shun(topology.NodeID(v.Node))
				g.askNext(asking)
			}
		case <-look.C:
			if time.Since(since) >= patience+checking+min(g.slack(), 2*g.cfg.RoundTrip()) {
				since = time.Now()
				g.shun(g.seats[g.asked-1])
				g.askNext(asking)
			}
		case <-asking.Done():
		}
	}
	for i := range g.docket.claims {
		if g.docket.claims[i].verdict == forged {
			g.forged.Add(1)
		}
	}
	return nil
}

// slack is only that of this node's link. A seat whose own is full is better passed over.
func (g *gathering) slack() time.Duration { return g.cfg.Mesh.Slack(g.cfg.Mesh.Self()) }

// unproved returns the claims that this node finds genuine, and that lack a voucher.
func (g *gathering) unproved() (claims []*claim) {
	for i := range g.docket.claims {
		if c := &g.docket.claims[i]; c.genuine() && !g.tally.Proved.Has(c.place) {
			claims = append(claims, c)
		}
	}
	return claims
}

// count takes a seat's answer, and reports whether no more are needed. A device can make a good tag for one seat and a bad one
// for another. So where two differ the signature decides, and no device can make its shard wait for a seat that is down (promise 8).
func (g *gathering) count(ctx context.Context, v proof.Voucher) bool {
	g.answered++
	if g.tally.Add(v) {
		if !g.disputed && len(g.unproved()) > 0 {
			g.disputed, g.seats = true, append(g.seats, g.seats[:g.asked]...)
		}
		denied := slices.DeleteFunc(g.unproved(), func(c *claim) bool { return c.verdict == signed || v.Genuine.Has(c.place) })
		// Many disputes are more likely the seat's fault, and a second seat's word costs less than their signatures.
		if len(denied) <= fewDisputes || len(g.tally.Counted) > 2 {
			g.inTime(ctx, g.docket, denied, g.checkSignature)
		}
	}
	return len(g.unproved()) == 0
}

// fewDisputes is how many signatures take about as long to check as one call to a peer.
const fewDisputes = 16

// askNext asks one more seat, if one is left and there is time. Its answer is a voucher that names it, and is not good if the call failed.
func (g *gathering) askNext(ctx context.Context) {
	if g.asked == len(g.seats) || g.asked > 0 && g.cfg.Clock.Now() >= g.docket.until {
		return
	}
	seat := g.seats[g.asked]
	g.asked++
	question := g.question(seat)
	go func() {
		answer, _ := g.cfg.Mesh.Call(ctx, seat, methodVouch, question)
		v := proof.ReadVoucher(new(wire.NewReader(answer)))
		v.Node = uint16(seat)
		g.answers <- v
	}()
}

func (n *Notary) shun(seat topology.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failed[seat] = n.cfg.Clock.Now()
}

// otherSeats returns a shard's other seats, with the likeliest to answer soon first. Among equals that is the next node by
// number, so the work is spread, and a node's shards mostly ask the same peer, which signs once for them all.
func (n *Notary) otherSeats(id shard.ID) []topology.NodeID {
	layout, self, now := n.cfg.Topology(), n.cfg.Mesh.Self(), n.cfg.Clock.Now()
	all := layout.Seats(topology.GroupID(id))
	seats := slices.DeleteFunc(all[:], func(seat topology.NodeID) bool { return seat == self || seat == topology.Nobody })
	here, _ := layout.Node(self)
	n.mu.Lock()
	defer n.mu.Unlock()
	rank := func(seat topology.NodeID) int {
		switch at, failed := n.failed[seat]; {
		case !n.cfg.Mesh.Reachable(seat):
			return 2
		case failed && now.Sub(at) < shunningTime, n.cfg.Slow(seat):
			return 1
		}
		return 0
	}
	distance := func(seat topology.NodeID) int {
		if there, _ := layout.Node(seat); there.Zone != here.Zone {
			return 1
		}
		return 0
	}
	slices.SortFunc(seats, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(distance(a), distance(b)), cmp.Compare(uint16(a-self), uint16(b-self)))
	})
	return seats
}
