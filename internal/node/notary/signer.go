package notary

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/core/proof"
	"prearm/protocol/checkin"
)

// A node's shards make their entries at the same beat. So it signs once for all of them, and each
// other node checks that signature once. The cost then goes by nodes, and not by shards.

const (
	// A sheet is signed once no finding has come for a lull, or after maxLulls of them.
	lull     = time.Millisecond
	maxLulls = 5
	// maxShared is the most findings on a sheet. Each entry holds them all.
	maxShared = 32
	// maxVerdicts is several seconds of a storm's vouchers. One that has been forgotten is checked again.
	maxVerdicts = 4096
)

type signer struct {
	node uint16
	key  ed25519.PrivateKey

	mu   sync.Mutex
	open *sheet // nil unless one is waiting for more findings
}

// A sheet is the findings that share one signature.
type sheet struct {
	voucher proof.Voucher
	entered atomic.Int32
	signed  chan struct{}
}

// vouch returns this node's voucher for some requests of a batch.
func (n *Notary) vouch(batch proof.BatchHash, genuine proof.Marks) proof.Voucher {
	s := &n.signer
	sheet, first := s.enter(batch.Finding(genuine))
	if first {
		s.close(sheet)
		v := &sheet.voucher
		v.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(s.key, v.Message()))
		n.verdicts.of(v, checkin.PublicKey(s.key.Public().(ed25519.PublicKey)), func() bool { return true })
		close(sheet.signed)
	}
	<-sheet.signed
	v := sheet.voucher
	v.Genuine = genuine
	return v
}

// enter adds a finding to the open sheet. Whoever is first must sign that.
func (s *signer) enter(finding []byte) (_ *sheet, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first = s.open == nil || s.open.entered.Load() == maxShared; first {
		s.open = &sheet{voucher: proof.Voucher{Node: s.node}, signed: make(chan struct{})}
	}
	s.open.voucher.Findings = append(s.open.voucher.Findings, finding...)
	s.open.entered.Add(1)
	return s.open, first
}

// close waits for the other findings of the round, and then takes no more.
func (s *signer) close(sheet *sheet) {
	for range maxLulls {
		before := sheet.entered.Load()
		if time.Sleep(lull); sheet.entered.Load() == before {
			break
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == sheet {
		s.open = nil
	}
}

// Verify is a [proof.Verifier] for all of the node's shards.
func (n *Notary) Verify(v *proof.Voucher, key checkin.PublicKey) bool {
	return n.verdicts.of(v, key, func() bool { return v.SignedBy(key) })
}

// verdicts remember which signatures were good, by a hash of all that decides it.
type verdicts struct {
	mu    sync.Mutex
	known map[[sha256.Size]byte]func() bool
}

func (vs *verdicts) of(v *proof.Voucher, key checkin.PublicKey, check func() bool) bool {
	question := sha256.Sum256(slices.Concat(key[:], v.Signature[:], v.Findings))
	vs.mu.Lock()
	verdict := vs.known[question]
	if verdict == nil {
		if vs.known == nil || len(vs.known) == maxVerdicts {
			vs.known = map[[sha256.Size]byte]func() bool{}
		}
		verdict = sync.OnceValue(check)
		vs.known[question] = verdict
	}
	vs.mu.Unlock()
	return verdict()
}
