package node_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
)

// An accepted loss has taken reports from under a closed revision. One that counted more than its shard holds stands for that.
func TestAnExportGoesPastARevisionWhoseReportsWereLost(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		ctx, books := b.Context(), nodes[0].FleetServer()
		operator, authority := b.clients()
		b.must(authority.TrustClock(ctx, api.TrustWall))
		var dip []api.Sample
		for _, hz := range []float64{50, 49.6, 49.6, 50, 50, 50, 50, 50, 50, 50, 50} {
			dip = append(dip, api.Sample{Time: time.Now(), Hz: hz})
			time.Sleep(time.Second)
		}
		b.must(operator.PostMeter(ctx, dip))
		_, err := operator.Settle(ctx, 1)
		b.must(err)
		event, err := books.Case(ctx, 1)
		b.must(err)
		token, err := operator.CreateToken(ctx, "clerk", "operate")
		b.must(err)
		event.Revisions[0].Cuts[0].Totals.Activations++
		b.must(books.Do(ctx, token.Name, fleet.Command{Secret: token.Secret, Change: &fleet.Revise{Revision: event.Revisions[0]}}))
		b.must(books.Do(ctx, token.Name, fleet.Command{Secret: token.Secret, Change: &fleet.Close{Event: 1, Revision: 2}}))

		_, err = authority.SetRetention(ctx, time.Minute)
		b.must(err)
		time.Sleep(2 * time.Minute)
		next, err := operator.NextExport(ctx)
		b.must(err)
		if authority.DownloadExport(ctx, *next.Plan, io.Discard) == nil {
			b.Error("with no loss to explain the difference, the export gave the revision up")
		}
		loss := fleet.Command{Change: &fleet.Loss{Group: 1, Number: 1}}
		b.must(nodes[books.Leader()-1].FleetServer().Do(ctx, "test", loss))
		time.Sleep(5 * time.Second)
		var file bytes.Buffer
		b.must(authority.DownloadExport(ctx, *next.Plan, &file))
		export, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
		b.must(err)
		if note, err := fs.ReadFile(export, "event-1-revision-2-lost.txt"); !bytes.Contains(note, []byte("no longer holds")) {
			b.Errorf("the export says %q of the revision: %v", note, err)
		}
		_, err = authority.ConfirmExport(ctx, api.ExportReceipt{Plan: *next.Plan, SHA256: fmt.Sprintf("%x", sha256.Sum256(file.Bytes()))})
		b.must(err)
	})
}
