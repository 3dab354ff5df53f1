package proof

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"prearm/protocol/checkin"
)

var batch = Batch{}.Append(1, []byte("first")).Append(2, []byte("second")).Append(3, []byte("third"))

func keyOf(node uint16) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(node)}, ed25519.SeedSize))
}

// newTally returns shard 1's, whose signers are nodes 1 and 2.
func newTally() *Tally {
	t := &Tally{Batch: batch.Hash(1), Verify: (*Voucher).SignedBy}
	for _, node := range []uint16{1, 2} {
		t.Signers.nodes = append(t.Signers.nodes, signer{node, checkin.PublicKey(keyOf(node)[ed25519.SeedSize:])})
	}
	return t
}

func vouch(node uint16, hash BatchHash, places ...int) Voucher {
	v := Voucher{Node: node}
	for _, place := range places {
		v.Genuine = v.Genuine.With(place)
	}
	v.Findings = hash.Finding(v.Genuine)
	copy(v.Signature[:], ed25519.Sign(keyOf(node), v.Message()))
	return v
}

func TestARequestIsProvedOnlyIfTwoNodesMarkIt(t *testing.T) {
	tally := newTally()
	tally.Add(vouch(1, tally.Batch, 0, 1))
	tally.Add(vouch(2, tally.Batch, 1, 2))
	if p := tally.Proved; p.Has(0) || !p.Has(1) || p.Has(2) {
		t.Errorf("the proved requests are %08b", p)
	}
}

func TestOneNodeCannotMakeUpASecondVoucher(t *testing.T) {
	hash := batch.Hash(1)
	renamed, remarked := vouch(1, hash, 0), vouch(2, hash, 1)
	renamed.Node, remarked.Genuine = 2, remarked.Genuine.With(0)
	for name, second := range map[string]Voucher{
		"its own again":             vouch(1, hash, 0),
		"its own in another's name": renamed,
		"a stranger's":              vouch(3, hash, 0),
		"another's with more marks": remarked,
		"another shard's":           vouch(2, batch.Hash(2), 0),
		"another batch's":           vouch(2, batch.Without([]checkin.DeviceID{1}).Hash(1), 0),
	} {
		if tally := newTally(); !tally.Add(vouch(1, hash, 0)) || tally.Add(second) || tally.Proved.Has(0) {
			t.Errorf("%s: %d vouchers count, and prove %08b", name, len(tally.Counted), tally.Proved)
		}
	}
}
