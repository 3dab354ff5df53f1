package fanout

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

const (
	// A question that finds no leader is asked again after a pause, which doubles from the first to the last.
	firstPause, lastPause = 2 * time.Millisecond, 20 * time.Millisecond
	// suspicion is how long a node may take before the asker begins to look for other leaders. No election is quicker.
	suspicion = 250 * time.Millisecond
)

// Ask puts questions, each for another group, and tries until ctx ends. It gives take one answer for each,
// as they come and perhaps on several goroutines at once. It returns when take has had them all.
func (m *Method) Ask(ctx context.Context, questions []Question, take func([]Answer)) {
	var calls sync.WaitGroup
	a := asking{Method: m, take: take, calls: &calls}
	a.route(ctx, questions, firstPause)
	calls.Wait()
}

type asking struct {
	*Method
	take  func([]Answer)
	calls *sync.WaitGroup
}

// route starts a call to each node that leads some of the groups.
func (a asking) route(ctx context.Context, questions []Question, pause time.Duration) {
	byNode := make(map[topology.NodeID][]Question)
	for _, q := range questions {
		node, _ := a.cfg.Leader(q.Group)
		byNode[node] = append(byNode[node], q)
	}
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		if node == topology.Nobody {
			a.retry(ctx, byNode[node], pause)
		} else {
			a.calls.Go(func() { a.exchange(ctx, node, byNode[node], pause) })
		}
	}
}

func (a asking) retry(ctx context.Context, questions []Question, pause time.Duration) {
	if len(questions) == 0 {
		return
	}
	a.calls.Go(func() {
		if clock.Sleep(ctx, pause) {
			a.route(ctx, questions, min(2*pause, lastPause))
			return
		}
		failures := make([]Answer, len(questions))
		for i, q := range questions {
			failures[i] = Answer{Group: q.Group, Err: fmt.Errorf("no leader of %v answered: %w", q.Group, ctx.Err())}
		}
		a.take(failures)
	})
}

// exchange asks one node, and calls it again until it has said something of every question.
func (a asking) exchange(ctx context.Context, node topology.NodeID, open []Question, pause time.Duration) {
	ticket := a.lastTicket.Add(1)
	for request := encodeRequest(ticket, open); len(open) > 0; request = encodeRequest(ticket, nil) {
		reply, err := a.call(ctx, node, request, open)
		answers, again, left := sortOut(reply, open)
		if err != nil || len(left) == len(open) {
			a.retry(ctx, open, pause)
			return
		}
		a.retry(ctx, again, pause)
		switch open = left; {
		case len(answers) == 0:
		case len(open) > 0:
			a.calls.Go(func() { a.take(answers) })
		default:
			a.take(answers)
		}
	}
}

// sortOut divides questions by a reply into those answered, those to be asked again, and those left open.
func sortOut(reply []byte, questions []Question) (answers []Answer, again, left []Question) {
	left = slices.Clone(questions)
	for r := wire.NewReader(reply); r.More(); {
		group, verdict, body := readGroup(&r), r.UpTo(refused), r.Bytes()
		i := slices.IndexFunc(left, func(q Question) bool { return q.Group == group })
		if r.Failed() || i < 0 {
			break
		}
		switch verdict {
		case answered:
			answers = append(answers, Answer{Group: group, Body: body})
		case refused:
			answers = append(answers, Answer{Group: group, Err: multiraft.Refusal(body)})
		default:
			again = append(again, left[i])
		}
		left[i] = left[0] // replies keep the order of the questions, so i is mostly zero
		left = left[1:]
	}
	return answers, again, left
}

// call leaves a silent node as soon as it has been replaced.
func (m *Method) call(ctx context.Context, node topology.NodeID, request []byte, open []Question) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := time.AfterFunc(suspicion, func() {
		for !m.replaced(node, open) && clock.Sleep(ctx, lastPause) {
		}
		cancel()
	})
	defer watch.Stop()
	return m.cfg.Mesh.Call(ctx, node, m.cfg.Name, request)
}

// replaced reports whether a node leads none of the groups, and another leads one. If it still leads some, it will answer for those first.
func (m *Method) replaced(node topology.NodeID, open []Question) (replaced bool) {
	for _, q := range open {
		leader, known := m.cfg.Leader(q.Group)
		if leader == node {
			return false
		}
		replaced = replaced || known
	}
	return replaced
}
