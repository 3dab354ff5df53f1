package rpc_test

import (
	"context"
	"errors"
	"testing"

	"prearm/internal/cluster/rpc"
)

type sum struct{ A, B int }

var errNegative = errors.New("negative")

func add(s sum) (int, error) {
	if s.A < 0 {
		return 0, errNegative
	}
	return s.A + s.B, nil
}

func TestACallCarriesItsQuestionAndItsAnswerOrError(t *testing.T) {
	for _, m := range []rpc.Method[sum, int]{rpc.JSON[sum, int]("json"), rpc.CBOR[sum, int]("cbor")} {
		callee := func(_ context.Context, _ string, request []byte) ([]byte, error) { return m.Serve(request, add) }
		if got, err := m.Call(t.Context(), callee, sum{2, 3}); got != 5 || err != nil {
			t.Errorf("%s: got %d, %v", m.Name, got, err)
		}
		if _, err := m.Call(t.Context(), callee, sum{-1, 3}); !errors.Is(err, errNegative) {
			t.Errorf("%s: got %v", m.Name, err)
		}
		if _, err := m.Serve([]byte{0xff}, add); err == nil {
			t.Errorf("%s: a malformed request was served", m.Name)
		}
	}
}

func TestAQuestionWithAnUnknownFieldIsRefused(t *testing.T) {
	if reply, err := rpc.JSON[sum, int]("json").Serve([]byte(`{"A": 1, "C": 2}`), add); err == nil {
		t.Errorf("it was answered with %s", reply)
	}
}
