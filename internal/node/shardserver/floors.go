package shardserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api/topology"
	"prearm/internal/cluster/fanout"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// Floors that were read far apart can count the same watts in two shards (promise 2). So all are given as of the moment of
// asking: a shard that answered late counts for the least that it has had since then. Any replica knows that, and needs no disk.

const (
	methodLow = "shard/low"
	// together is the latest that a floor can arrive, and still be taken as it is.
	together = 2 * shard.CommitInterval
	// lowTimeout is how long a shard's low is waited for.
	lowTimeout = 4 * time.Second
	// mostLows cover the time from a first question to the last moment of a second.
	mostLows = int((summaryTimeout+lowTimeout)/shard.CommitInterval) + 2
)

// A low is the least floor of a run of entries. from is the slow clock at the first of them.
type low struct {
	first, last uint64
	from        unit.Instant
	floor       shard.Profile
}

// lows are a replica's latest, in order.
type lows []low

func (l *lows) note(index uint64, at unit.Instant, floor shard.Profile) {
	if n := len(*l); n > 0 && at.Sub((*l)[n-1].from) < shard.CommitInterval {
		latest := &(*l)[n-1]
		latest.last, latest.floor = index, lesser(latest.floor, floor)
		return
	}
	if len(*l) == mostLows {
		*l = slices.Delete(*l, 0, 1)
	}
	*l = append(*l, low{index, index, at, floor})
}

// A lookBack names an entry, and how long before its stamp a question may have been asked.
type lookBack struct {
	Index uint64
	For   time.Duration
}

// least returns the least floor of that time, which is nothing if the lows begin later. It reports false until the entry is applied.
func (l lows) least(q lookBack) (floor shard.Profile, applied bool) {
	end := slices.IndexFunc(l, func(run low) bool { return run.last >= q.Index })
	if end < 0 {
		return floor, false
	}
	floor = l[end].floor
	for _, run := range slices.Backward(l[:end]) {
		if floor = lesser(floor, run.floor); l[end].from.Sub(run.from) >= q.For {
			return floor, true
		}
	}
	return shard.Profile{}, true
}

func lesser(a, b shard.Profile) shard.Profile {
	for level := range a {
		a[level] = min(a[level], b[level])
	}
	return a
}

// Floors is [Server.Summaries] for a reading of the reserve. A shard that is at rest has no floor, and so answers without an entry.
func (s *Server) Floors(ctx context.Context, ids []shard.ID, timeout time.Duration) map[shard.ID]*shard.Summary {
	heard, took := s.summaries(ctx, ids, letRest, timeout)
	return asOfAsking(heard, took, func(late map[shard.ID]lookBack) map[shard.ID]shard.Profile { return s.askLows(ctx, late) })
}

// asOfAsking lowers the floors that took long to arrive, and leaves out a shard that cannot say how far.
func asOfAsking(heard map[shard.ID]*shard.Summary, took map[shard.ID]time.Duration, ask func(map[shard.ID]lookBack) map[shard.ID]shard.Profile) map[shard.ID]*shard.Summary {
	armed, late := 0, make(map[shard.ID]lookBack)
	for id, summary := range heard {
		if summary.Floor == (shard.Profile{}) {
			continue
		}
		if armed++; took[id] > together {
			late[id] = lookBack{summary.Index, took[id]}
		}
	}
	if armed < 2 || len(late) == 0 {
		return heard
	}
	floors := ask(late)
	for id := range late {
		if floor, known := floors[id]; known {
			heard[id].Floor = lesser(heard[id].Floor, floor)
		} else {
			delete(heard, id)
		}
	}
	return heard
}

func (s *Server) askLows(ctx context.Context, late map[shard.ID]lookBack) map[shard.ID]shard.Profile {
	ctx, cancel := context.WithTimeout(ctx, lowTimeout)
	defer cancel()
	var questions []fanout.Question
	for _, id := range slices.Sorted(maps.Keys(late)) {
		if body, err := cbor.Marshal(late[id]); err == nil {
			questions = append(questions, fanout.Question{Group: topology.GroupID(id), Body: body})
		}
	}
	var mu sync.Mutex
	floors := make(map[shard.ID]shard.Profile, len(late))
	s.lowCall.Ask(ctx, questions, func(answers []fanout.Answer) {
		mu.Lock()
		defer mu.Unlock()
		for _, a := range answers {
			var floor shard.Profile
			if a.Err == nil && cbor.Unmarshal(a.Body, &floor) == nil {
				floors[shard.ID(a.Group)] = floor
			}
		}
	})
	return floors
}

func (s *Server) beginLow(ctx context.Context, q fanout.Question) fanout.Pending {
	var back lookBack
	if err := cbor.Unmarshal(q.Body, &back); err != nil {
		return fanout.Failed(err)
	}
	var floor shard.Profile
	var applied bool
	p := s.proposer(shard.ID(q.Group))
	if p == nil || multiraft.Read(ctx, p.group, func(m *machine) { floor, applied = m.lows.least(back) }) != nil || !applied {
		return fanout.Failed(multiraft.ErrNotLeader)
	}
	return fanout.Ready(func() ([]byte, error) { return cbor.Marshal(floor) })
}
