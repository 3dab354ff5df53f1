package notary

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
)

func TestARoundsEntriesShareASignatureThatIsGoodForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, n := handshake.SigningKey{1}, new(Notary)
		n.signer.node, n.signer.key = 1, key.Private()
		vouchers := make([]proof.Voucher, maxShared+8)
		var round sync.WaitGroup
		for i := range vouchers {
			round.Go(func() { vouchers[i] = n.vouch(shard.Batch{}.Hash(shard.ID(i)), proof.Marks{1}) })
			time.Sleep(lull / 9)
		}
		round.Wait()

		signers := proof.SignersOf(&directory.Directory{Nodes: []directory.Node{{ID: 1, Key: key.Public()}, {ID: 2, Key: handshake.SigningKey{2}.Public()}}})
		counts := func(v proof.Voucher, id int) bool {
			tally := proof.Tally{Signers: signers, Batch: shard.Batch{}.Hash(shard.ID(id)), Verify: n.Verify}
			return tally.Add(v)
		}
		signatures := map[[64]byte]bool{}
		for i, v := range vouchers {
			signatures[v.Signature] = true
			renamed, widened := v, v
			renamed.Node, widened.Findings = 2, shard.Batch{}.Hash(99).Finding(v.Genuine)
			if !counts(v, i) || counts(v, 99) || counts(renamed, i) || counts(widened, 99) {
				t.Errorf("shard %d's voucher is misjudged", i)
			}
		}
		if len(signatures) != 2 {
			t.Errorf("%d entries took %d signatures, want 2", len(vouchers), len(signatures))
		}
	})
}
