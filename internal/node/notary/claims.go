package notary

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// checkingTime bounds the public-key arithmetic for one entry, and leaves time to commit it and the next while their gateways still
// wait. A starved node that checked every signature of a storm would finish no entry, and so renew no plan (promise 8).
const checkingTime = plan.RequestLife / 4

type verdict uint8

const (
	unchecked verdict = iota // there was no time
	forged
	tagged // this node's tag is good
	signed // the signature is good, so every honest node will agree
)

// A claim is a request that carries reports.
type claim struct {
	place    int // in its batch
	device   checkin.DeviceID
	body     []byte
	proof    checkin.Proof     // nil if it has none, or if the leader sent only the tag
	tag      checkin.Tag       // this node's, or zero
	public   checkin.PublicKey // zero unless the device is enrolled
	position int               // in the roster
	pair     handshake.PairKey
	verdict  verdict
}

func (c *claim) hasTag() bool { return c.tag != checkin.Tag{} }

func (c *claim) genuine() bool { return c.verdict >= tagged }

// A docket is a batch less its proofs, as the log is to hold it, and the claims in it.
type docket struct {
	batch  shard.Batch
	claims []claim
	until  unit.Instant // the end of its checkingTime
}

var dockets = sync.Pool{New: func() any { return new(docket) }}

// newDocket returns one with room for a batch of the given size. Put it back in dockets afterwards.
func (n *Notary) newDocket(size int) *docket {
	d := dockets.Get().(*docket)
	*d = docket{batch: slices.Grow(d.batch[:0], size), claims: d.claims[:0], until: n.cfg.Clock.Now().Add(checkingTime)}
	return d
}

// leastClaim is about the size of the shortest request that has a report, tags and a signature.
const leastClaim = 160

// open returns the docket of a batch as the gateways sent it.
func (n *Notary) open(sent shard.Batch) *docket {
	d := n.newDocket(len(sent))
	var q checkin.Request
	var scratch []byte
	place := 0
	for id, request := range sent.Bodies {
		body, proof, err := q.DecodeSigned(scratch[:0], request)
		d.batch = d.batch.Append(id, body)
		if err == nil && q.NeedsProof() {
			if len(d.claims) == 0 {
				d.claims = slices.Grow(d.claims, len(sent)/leastClaim)
			}
			tag, _ := proof.Tag(n.signer.node)
			d.claims = append(d.claims, claim{place: place, device: id, body: d.batch[len(d.batch)-len(body):], proof: proof, tag: tag})
		}
		scratch, place = body, place+1
	}
	return d
}

// check gives each claim its verdict, and returns those that are genuine.
func (n *Notary) check(ctx context.Context, id shard.ID, d *docket) (genuine proof.Marks, _ error) {
	var keys *table
	err := n.cfg.Read(ctx, id, func(state *shard.Shard) {
		keys = n.pairs.tableOf(id, state)
		for i := range d.claims {
			c := &d.claims[i]
			c.position, c.public = state.Roster().Claimant(c.device)
		}
	})
	if err != nil {
		return nil, err
	}
	keys.recall(d.claims)
	var hard []*claim
	for i := range d.claims {
		if c := &d.claims[i]; c.proof == nil && !c.hasTag() || c.public == (checkin.PublicKey{}) {
			c.verdict = forged
		} else if !n.checkTag(c) {
			hard = append(hard, c)
		}
	}
	n.inTime(ctx, d, hard, func(c *claim) {
		if c.hasTag() && c.pair == (handshake.PairKey{}) {
			c.pair = n.pairs.learn(keys, c.position, c.public)
		}
		if !n.checkTag(c) && c.proof != nil {
			n.checkSignature(c)
		}
	})
	for i := range d.claims {
		if c := &d.claims[i]; c.genuine() {
			genuine = genuine.With(c.place)
		}
	}
	return genuine, ctx.Err()
}

func (n *Notary) checkTag(c *claim) bool {
	if c.hasTag() && c.pair.Made(c.tag, c.device, c.body) {
		c.verdict = tagged
	}
	return c.verdict == tagged
}

func (n *Notary) checkSignature(c *claim) {
	n.signatures.Add(1)
	c.verdict = forged
	if _, good := handshake.Verify(c.public, c.device, c.proof.After(c.body)); good {
		c.verdict = signed
	}
}

// inTime does slow work on as many claims as the docket has time for. Every node takes them in order, so the same ones get two vouchers.
func (n *Notary) inTime(ctx context.Context, d *docket, claims []*claim, work func(*claim)) {
	inParallel(runtime.GOMAXPROCS(0), claims, work, func() bool { return ctx.Err() == nil && n.cfg.Clock.Now() < d.until })
}

// inParallel works on the first items, for as long as it may.
func inParallel[T any](cores int, items []T, work func(T), may func() bool) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(cores, len(items)) {
		workers.Go(func() {
			for may() {
				i := int(taken.Add(1)) - 1
				if i >= len(items) {
					return
				}
				work(items[i])
			}
		})
	}
	workers.Wait()
}
