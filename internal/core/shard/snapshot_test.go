package shard_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

func TestASnapshotGivesTheSameShardWhereverItsPiecesEnd(t *testing.T) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	var e shard.Entry
	for _, h := range r.homes {
		h.sequence++
		q := checkin.Request{
			Number: checkin.NewNumber(1, h.sequence), Offer: h.offer, Version: h.plan.Version, Curve: h.plan.Curve, Left: time.Minute,
			Telemetry: checkin.Telemetry{Given: true, Draw: h.offer}, Reports: []checkin.Report{{Number: 1, Crossing: 1 << 40}},
		}
		e.CheckIns = e.CheckIns.Append(h.ID, q.Append(nil))
	}
	w.commit(r, e)
	w.commit(r, ordered(r, 5, directive.Suspend))
	snapshot := r.Snapshot()
	want, err := shard.Restore(snapshot)
	if err != nil || want.Stubs().InMemory() == 0 {
		t.Fatalf("it has no stubs, or the error is %v", err)
	}
	for n := 1; n < len(snapshot); n++ {
		got, err := shard.RestoreFrom(piecewise.From(bytes.NewReader(snapshot), len(snapshot), n), nil)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("in pieces of %d bytes the shard differs, or the error is %v", n, err)
		}
		if _, err := shard.RestoreFrom(piecewise.From(bytes.NewReader(snapshot[:n]), len(snapshot), 64), nil); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("if the source fails after %d bytes, the error is %v", n, err)
		}
		if _, err := shard.RestoreFrom(piecewise.From(bytes.NewReader(snapshot), n, 64), nil); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("for its first %d bytes, the error is %v", n, err)
		}
	}
}
