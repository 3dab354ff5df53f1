package fanout

import (
	"context"
	"errors"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/protocol/wire"
)

const (
	// keepTime is how long unfinished answers wait to be claimed, and maxKept bounds the calls that have some.
	// An asker that finds them gone asks again.
	keepTime = 5 * time.Second
	maxKept  = 4096
	// maxQuestions is one for each group that there can be.
	maxQuestions = 1 << 16
)

var errNothingKept = errors.New("no answers are kept under that ticket")

type claim struct {
	asker  topology.NodeID
	ticket uint64
}

type task struct {
	group topology.GroupID
	Pending
}

func (t task) finished() bool {
	select {
	case <-t.Done:
		return true
	default:
		return false
	}
}

func (m *Method) serve(ctx context.Context, from topology.NodeID, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	c := claim{asker: from, ticket: r.Fixed()}
	var questions []Question
	for r.More() && len(questions) < maxQuestions {
		questions = append(questions, Question{Group: readGroup(&r), Body: r.Bytes()})
	}
	if err := r.End(); err != nil {
		return nil, err
	}
	tasks := m.claim(c)
	for _, q := range questions {
		tasks = append(tasks, task{q.Group, m.cfg.Begin(ctx, q)})
	}
	if len(tasks) == 0 {
		return nil, errNothingKept
	}
	if err := m.await(ctx, tasks); err != nil {
		return nil, err
	}
	reply, unfinished := encodeReply(tasks)
	m.keep(c, unfinished)
	return reply, nil
}

// await returns when every task has finished, or one has waited long enough for the others.
func (m *Method) await(ctx context.Context, tasks []task) error {
	look := time.NewTicker(m.cfg.Patience)
	defer look.Stop()
	for next, someWait := 0, false; next < len(tasks); {
		select {
		case <-tasks[next].Done:
			next++
		case <-look.C:
			if someWait {
				return nil
			}
			someWait = slices.ContainsFunc(tasks, task.finished)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func encodeReply(tasks []task) (reply []byte, unfinished []task) {
	answers, size := make([]Answer, 0, len(tasks)), 0
	for _, t := range tasks {
		if !t.finished() {
			unfinished = append(unfinished, t)
			continue
		}
		body, err := t.Result()
		answers = append(answers, Answer{Group: t.group, Body: body, Err: err})
		size += len(body) + 8
	}
	reply = make([]byte, 0, size)
	for _, a := range answers {
		switch reply = wire.Uint(reply, a.Group); {
		case a.Err == nil:
			reply = wire.Bytes(append(reply, answered), a.Body)
		case errors.Is(a.Err, multiraft.ErrNotLeader):
			reply = wire.Bytes(append(reply, notLeader), "")
		default:
			reply = wire.Bytes(append(reply, refused), a.Err.Error())
		}
	}
	return reply, unfinished
}

func (m *Method) keep(c claim, tasks []task) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(tasks) > 0 && len(m.kept) < maxKept {
		m.kept[c] = tasks
		time.AfterFunc(keepTime, func() { m.claim(c) })
	}
}

func (m *Method) claim(c claim) []task {
	m.mu.Lock()
	defer m.mu.Unlock()
	tasks := m.kept[c]
	delete(m.kept, c)
	return tasks
}
