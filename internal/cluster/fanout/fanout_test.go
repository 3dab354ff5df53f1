package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
)

const (
	nodes, groups = 3, 30
	commit        = 5 * time.Millisecond
	patience      = 10 * time.Millisecond
	timeout       = 10 * time.Second
)

type handler = func(context.Context, topology.NodeID, []byte) ([]byte, error)

// A world is nodes whose leaders echo a question after one commit.
type world struct {
	methods      [nodes + 1]*Method
	handlers     [nodes + 1]handler
	leaders      [groups]atomic.Uint32
	calls, begun atomic.Int64
	// special, unless nil, may answer in a leader's place.
	special func(topology.NodeID, topology.GroupID) *Pending
}

type port struct {
	*world
	self topology.NodeID
}

func (p port) Handle(_ string, h handler) { p.handlers[p.self] = h }

func (p port) Call(ctx context.Context, to topology.NodeID, _ string, request []byte) ([]byte, error) {
	p.calls.Add(1)
	return p.handlers[to](ctx, p.self, request)
}

func echoAfter(wait time.Duration, group topology.GroupID) Pending {
	done := make(chan struct{})
	time.AfterFunc(wait, func() { close(done) })
	return Pending{Done: done, Result: func() ([]byte, error) { return []byte{byte(group)}, nil }}
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		for g := range w.leaders {
			w.leaders[g].Store(uint32(1 + g%nodes))
		}
		for n := topology.NodeID(1); n <= nodes; n++ {
			w.methods[n] = New(Config{
				Mesh: port{w, n}, Patience: patience,
				Leader: func(g topology.GroupID) (topology.NodeID, bool) {
					leader := topology.NodeID(w.leaders[g].Load())
					return leader, leader != topology.Nobody
				},
				Begin: func(_ context.Context, q Question) Pending {
					w.begun.Add(1)
					if w.special != nil {
						if p := w.special(n, q.Group); p != nil {
							return *p
						}
					}
					return echoAfter(commit, topology.GroupID(q.Body[0]))
				},
			})
		}
		test(t, w)
	})
}

// askAll asks every group. It checks that all but the first are answered rightly and soon, and returns the first's answer.
func (w *world) askAll(t *testing.T) (took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var questions []Question
	for g := range topology.GroupID(groups) {
		questions = append(questions, Question{Group: g, Body: []byte{byte(g)}})
	}
	var count atomic.Int64
	began := time.Now()
	w.methods[1].Ask(ctx, questions, func(answers []Answer) {
		for _, a := range answers {
			count.Add(1)
			switch waited := time.Since(began); {
			case a.Err == nil && a.Body[0] != byte(a.Group):
				t.Errorf("group %d got the answer of %d", a.Group, a.Body[0])
			case a.Group == 0:
				took, err = waited, a.Err
			case a.Err != nil || waited > commit+2*patience:
				t.Errorf("group %d waited %v, with error %v", a.Group, waited, a.Err)
			}
		}
	})
	if count.Load() != groups {
		t.Errorf("%d answers came for %d questions", count.Load(), groups)
	}
	return took, err
}

// first has the first group's first leader answer as given.
func (w *world) first(answer func() Pending) {
	w.special = func(n topology.NodeID, g topology.GroupID) *Pending {
		if n != 1 || g != 0 {
			return nil
		}
		return new(answer())
	}
}

func TestEachNodeIsCalledOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		if took, err := w.askAll(t); err != nil || took != commit || w.calls.Load() != nodes {
			t.Errorf("%d calls took %v, with error %v", w.calls.Load(), took, err)
		}
	})
}

func TestASlowGroupHoldsUpNoOtherAndIsAskedOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const slow = keepTime + time.Second
		w.first(func() Pending { return echoAfter(slow, 0) })
		if took, err := w.askAll(t); err != nil || took != slow || w.begun.Load() != groups || w.calls.Load() != nodes+1 {
			t.Errorf("%d calls of %d questions took %v, with error %v", w.calls.Load(), w.begun.Load(), took, err)
		}
	})
}

func TestAQuestionFollowsItsLeader(t *testing.T) {
	for name, old := range map[string]func() Pending{
		"the old one says so":   func() Pending { return Failed(multiraft.ErrNotLeader) },
		"the old one is silent": func() Pending { return Pending{} },
	} {
		inWorld(t, func(t *testing.T, w *world) {
			const election = 400 * time.Millisecond
			w.first(old)
			time.AfterFunc(election, func() { w.leaders[0].Store(2) })
			if took, err := w.askAll(t); err != nil || took > election+2*lastPause+commit {
				t.Errorf("%s: it took %v, with error %v", name, took, err)
			}
		})
	}
}

func TestARefusalComesBackAndNoLeaderIsAnError(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.first(func() Pending { return Failed(errors.New("busy")) })
		if _, err := w.askAll(t); !errors.Is(err, multiraft.Refusal("busy")) {
			t.Errorf("a refusal came back as %v", err)
		}
		w.leaders[0].Store(0)
		if took, err := w.askAll(t); !errors.Is(err, context.DeadlineExceeded) || took != timeout {
			t.Errorf("with no leader it took %v, with error %v", took, err)
		}
	})
}
