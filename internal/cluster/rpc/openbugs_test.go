package rpc_test

import (
	"context"
	"testing"

	"prearm/internal/cluster/rpc"
	"prearm/internal/sys/known"
)

// A shard may have 250,000 devices, and a page of its earnings has them all.
func TestAnAnswerMayListEveryDeviceOfAShard(t *testing.T) {
	if known.Bug(t, "L3505", "exceeded max number of elements") {
		return
	}
	method := rpc.CBOR[int, []uint64]("devices")
	_, err := method.Call(t.Context(), func(_ context.Context, _ string, request []byte) ([]byte, error) {
		return method.Serve(request, func(n int) ([]uint64, error) { return make([]uint64, n), nil })
	}, 250_000)
	if err != nil {
		t.Error(err)
	}
}
