package notary

import (
	"bytes"
	"context"

	"prearm/api/topology"
	"prearm/internal/cluster/packing"
	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// question asks a seat to vouch. It is the shard's id, the docket's batch, and then the evidence for each request: nothing, the seat's tag, or
// the request as it was signed. A proof is most of a request and does not compress, so the tag goes alone unless that has failed.
func (g *gathering) question(seat topology.NodeID) []byte {
	d := g.docket
	b := wire.Bytes(wire.Fixed(make([]byte, 0, len(d.batch)*5/4+16), uint64(g.id)), d.batch)
	place := 0
	for i := range d.claims {
		c := &d.claims[i]
		if c.proof == nil || c.verdict == forged || g.tally.Proved.Has(c.place) {
			continue
		}
		b = append(b, make([]byte, c.place-place)...)
		if tag, has := c.proof.Tag(uint16(seat)); has && !g.disputed {
			b = wire.Bytes(b, tag[:])
		} else {
			b = wire.Bytes(b, c.proof.After(c.body))
		}
		place = c.place + 1
	}
	return g.packed.Pack(b, d.batch)
}

func (n *Notary) serveVouch(ctx context.Context, _ topology.NodeID, packed []byte) ([]byte, error) {
	question, err := packing.Unpack(packed)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(question)
	id, batch := shard.ID(r.Fixed()), r.Bytes()
	d := n.newDocket(len(batch))
	defer dockets.Put(d)
	d.batch = append(d.batch, batch...)
	d.readEvidence(&r, n.signer.node)
	genuine, err := n.check(ctx, id, d)
	if err != nil {
		return nil, err
	}
	if part := packing.PartOf(packed); part != nil {
		n.cfg.Shown(id, part)
	}
	return proof.AppendVoucher(nil, n.vouch(d.batch.Hash(id), genuine)), nil
}

// readEvidence makes a claim of each request that has any. The leader may be a thief, so a signed request counts only for the body that it has.
func (d *docket) readEvidence(r *wire.Reader, self uint16) {
	var q checkin.Request
	place := 0
	for id, body := range d.batch.Bodies {
		c := claim{place: place, device: id, body: body}
		place++
		switch evidence := r.Bytes(); len(evidence) {
		case 0:
			continue
		case len(c.tag):
			c.tag = checkin.Tag(evidence)
		default:
			if signed, proof, _ := q.DecodeSigned(nil, evidence); bytes.Equal(signed, body) {
				c.proof = proof
				c.tag, _ = proof.Tag(self)
			}
		}
		d.claims = append(d.claims, c)
	}
}
