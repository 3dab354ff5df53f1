package shard

import (
	"time"

	"prearm/internal/core/proof"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
)

// proofDelay is the least time after which a device is asked again for reports that were not proved.
const proofDelay = 2 * time.Second

// Signers returns the shard's.
func (s *Shard) Signers() proof.Signers { return s.signers }

// Prove takes an entry's directory if the authority signed it, and sets its Proved. Every replica calls it
// before [Shard.Apply], with its own copy of the authority's key: the leader's word counts for nothing here.
func (s *Shard) Prove(e *Entry, authority checkin.PublicKey, verify proof.Verifier) {
	if e.Order != nil && !e.Order.Resave.SignedBy(authority) {
		e.Order.Resave = nil
	}
	if d, err := directory.Open(authority, e.Directory); err == nil && d.Serial > s.signers.Serial {
		s.signers = proof.SignersOf(d)
	}
	t := proof.Tally{Signers: s.signers, Verify: verify}
	if len(e.Vouchers) > 0 {
		t.Batch = e.CheckIns.Hash(s.id)
	}
	for _, v := range e.Vouchers {
		t.Add(v)
	}
	e.Proved = new(t.Proved)
}
