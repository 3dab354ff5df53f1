package rpc_test

import (
	"context"
	"errors"
	"testing"

	"prearm/api/topology"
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

// oneLeader answers every call itself.
type oneLeader map[string]func(context.Context, topology.GroupID, []byte) ([]byte, error)

func (l oneLeader) AskLeader(ctx context.Context, group topology.GroupID, method string, request []byte) ([]byte, error) {
	return l[method](ctx, group, request)
}

func (l oneLeader) HandleLeader(method string, serve func(context.Context, topology.GroupID, []byte) ([]byte, error)) {
	l[method] = serve
}

type tooLarge struct{ Limit int }

func (tooLarge) Error() string { return "too large" }

func TestALeadersRefusalKeepsItsType(t *testing.T) {
	for _, call := range []rpc.LeaderCall[sum, int, *tooLarge]{rpc.LeaderJSON[sum, int, *tooLarge]("json"), rpc.LeaderCBOR[sum, int, *tooLarge]("cbor")} {
		leader := oneLeader{}
		call.Handle(leader, func(_ context.Context, _ topology.GroupID, s sum) (int, error) {
			if s.A > 9 {
				return 0, &tooLarge{Limit: 9}
			}
			return add(s)
		})
		if got, err := call.Ask(t.Context(), leader, 1, sum{1, 2}); got != 3 || err != nil {
			t.Errorf("%s: 1 and 2 make %d: %v", call.Method.Name, got, err)
		}
		_, err := call.Ask(t.Context(), leader, 1, sum{10, 2})
		if refusal, ok := errors.AsType[*tooLarge](err); !ok || refusal.Limit != 9 {
			t.Errorf("%s: the refusal came back as %#v", call.Method.Name, err)
		}
	}
}
