package shard_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// A stolen node can give a shard any order. The home has more reports than a shard remembers.
func TestOnlyReportsThatTheAuthorityHasSignedAreSavedAgain(t *testing.T) {
	const reports = 70
	authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	thief := ed25519.NewKeyFromSeed([]byte("a thief's key, of thirty-two B.."))
	for want, key := range map[int]ed25519.PrivateKey{reports: authority, 0: thief} {
		w := newWorld(t, 1, static, 1)
		r, x, confirmed := w.regions[0], extract.Extract{}, 0
		for n := range checkin.ReportNumber(reports) {
			x.Reports = append(x.Reports, filing.Filed{Index: 1, Device: r.homes[0].ID, Report: checkin.Report{Number: n + 1, Duration: time.Millisecond}})
		}
		for _, signed := range x.Resavings(key) {
			e := shard.Entry{Order: &directive.Order{Resave: signed}}
			r.Prove(&e, checkin.PublicKey(authority.Public().(ed25519.PublicKey)), (*proof.Voucher).SignedBy)
			w.commit(r, e)
			w.commit(r, e)
			v, _ := r.Vet(directive.Order{Resave: signed})
			confirmed += len(v.Saved)
		}
		if got := r.Summary().Reports; got != uint64(want) || confirmed != want {
			t.Errorf("%d reports are saved, and %d are said to be; want %d", got, confirmed, want)
		}
	}
}
