package shardserver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// maxJobs bounds a shard's queue. A gateway has one batch in it at a time.
	maxJobs = 256
	// idle is the longest that a leader goes without an entry. Leases expire,
	// and loans move, only as entries carry time into the log.
	idle = 500 * time.Millisecond
)

// ErrBusy says that a shard's queue is full. Asking again later may work.
var ErrBusy = errors.New("the shard is busy; try again")

// A proposer turns calls into log entries for one shard. While its node leads, it has one entry in
// flight. Calls that arrive meanwhile make up the next, so entries grow with the load, and a storm
// needs few more disk syncs than calm does.
type proposer struct {
	k     *Server
	id    shard.ID
	shelf *archive.Shelf
	leads *atomic.Uint64 // shared with its machine
	group *multiraft.Replica
	jobs  chan *job
	leave context.CancelFunc
	left  <-chan struct{}

	traded  unit.Instant // when an entry last carried the other shards' summaries
	batch   shard.Batch  // scratch
	encoded []byte       // scratch
}

// A job is a caller's part of an entry. An empty one just waits for a commit,
// which shows that this seat still leads.
type job struct {
	batch      shard.Batch
	count      int
	enroll     []shard.Applicant
	revoke     checkin.DeviceID
	disown     bool
	suspension shard.Suspension
	// A patient job waits for the next scheduled commit, unless a job that is not patient arrives first.
	patient bool

	answers shard.Answers
	result  *result
	done    chan struct{}
}

// closes reports whether the job must be the last in its entry. A change to the roster can fail, and
// an entry has only one error.
func (j *job) closes() bool { return len(j.enroll) > 0 || j.revoke != 0 || j.suspension.Action != 0 }

// do waits until the job's entry is committed and applied.
func (s *proposer) do(ctx context.Context, j *job) error {
	j.done = make(chan struct{})
	select {
	case s.jobs <- j:
	default:
		s.k.turnedAway.Add(1)
		return ErrBusy
	}
	select {
	case <-j.done:
		return j.result.failed
	case <-s.left:
		return multiraft.ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *proposer) run() {
	timer := time.NewTimer(idle)
	defer timer.Stop()
	for {
		var jobs []*job
		select {
		case j := <-s.jobs:
			jobs = s.collect(s.await(j))
		case <-timer.C:
		case <-s.left:
			return
		}
		began := time.Now()
		r := s.commit(jobs)
		took := time.Since(began)
		answers := r.Answers
		for _, j := range jobs {
			j.result = r
			j.answers, answers = answers.Cut(j.count)
			close(j.done)
		}
		time.Sleep(storm.CommitDelay(took))
		timer.Reset(s.idleTimeout())
	}
}

// await delays a job so that others can share its entry, and returns the jobs that it took meanwhile.
func (s *proposer) await(first *job) []*job {
	jobs := []*job{first}
	if first.patient {
		beat := time.NewTimer(shard.UntilCommit(s.k.Time(), s.k.CommitInterval()))
		defer beat.Stop()
		for due := false; !due && jobs[len(jobs)-1].patient; {
			select {
			case j := <-s.jobs:
				jobs = append(jobs, j)
			case <-beat.C:
				due = true
			}
		}
	}
	time.Sleep(storm.GatherWait)
	return jobs
}

// collect adds the jobs that are waiting, as far as one entry can take them.
func (s *proposer) collect(jobs []*job) []*job {
	size := len(jobs[len(jobs)-1].batch)
	for len(s.jobs) > 0 && size < storm.MaxEntry && !jobs[len(jobs)-1].closes() {
		j := <-s.jobs
		jobs, size = append(jobs, j), size+len(j.batch)
	}
	return jobs
}

func (s *proposer) commit(jobs []*job) *result {
	term, leading := s.group.Leading()
	if !leading {
		return &result{failed: multiraft.ErrNotLeader}
	}
	entry, count := s.entry(term), 0
	if entry.Time == 0 {
		return &result{failed: multiraft.ErrNotLeader} // the node does not know cluster time yet
	}
	s.batch = s.batch[:0]
	for _, j := range jobs {
		s.batch, count = append(s.batch, j.batch...), count+j.count
		entry.Enroll, entry.Revoke, entry.Suspension = j.enroll, j.revoke, j.suspension // only the last can have any
		entry.Disown = j.disown
	}
	entry.CheckIns = s.batch
	var order shard.Order
	if err := s.read(s.k.ctx, func(state *shard.Shard) { order = state.Abridge(&entry) }); err != nil {
		return &result{failed: err}
	}

	s.leads.Store(term)
	s.encoded = s.k.cfg.Format().AppendEntry(&entry, s.encoded[:0])
	applied, err := s.group.Propose(pack(s.encoded)).Wait()
	if err != nil {
		return &result{failed: err}
	}
	r := applied.(*result)
	if errors.Is(r.Err, shard.ErrDeposed) {
		return &result{failed: multiraft.ErrNotLeader}
	}
	if r.failed == nil {
		r.Answers = order.Restore(r.Answers)
		s.k.entries.Add(1)
		s.k.checkIns.Add(uint64(count))
		s.k.news.note(r.summary, entry.Stamp.Leader.At)
	}
	return r
}

// entry returns a new entry with the leader's clock readings, its news, and any newer assignment.
func (s *proposer) entry(term uint64) shard.Entry {
	cfg := &s.k.cfg
	e := shard.Entry{Stamp: ledger.Stamp{Term: term}}
	for _, node := range cfg.Topology().Seats(topology.GroupID(s.id)) {
		if heard, ok := cfg.Mesh.Heard(node); ok && node != cfg.Mesh.Self() {
			e.Stamp.Heard = append(e.Stamp.Heard, ledger.Reading{Clock: heard.ClockID, At: heard.Reading})
		}
	}
	clocks := cfg.Mesh.Clocks() // read last, so that it is no earlier than the other nodes' readings
	now := clocks.At
	e.Time, e.Meter = clocks.Cluster, clocks.Meter
	e.Stamp.Leader = ledger.Reading{Clock: cfg.Mesh.ClockID(), At: now}
	s.addNews(&e, now)

	assignment := cfg.Assignment(s.id)
	_ = s.read(s.k.ctx, func(state *shard.Shard) { // if it fails, so will the proposal
		if assignment.Supersedes(state.Assignment()) {
			e.Assignment = assignment
		}
	})
	return e
}
