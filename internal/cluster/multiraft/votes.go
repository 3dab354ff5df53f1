package multiraft

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"prearm/protocol/wire"
)

const votesFile = "votes"

// The library's keys.
const (
	keyTerm     = "CurrentTerm"
	keyVoteTerm = "LastVoteTerm"
)

// A hardState is what a seat must remember of elections.
type hardState struct {
	term, voteTerm uint64
	candidate      byte // a server id, or zero
}

func (b hardState) encode() []byte {
	return append(wire.Fixed(wire.Fixed(nil, b.term), b.voteTerm), b.candidate)
}

// A voteStore keeps the ballot within one sector, which it overwrites in place.
// That is one sync for each step of an election, and a vote's term and its
// candidate, which the library sets apart, reach the disk together.
type voteStore struct {
	file     vfs.File
	guard    guard
	voteTerm uint64 // set, but still waiting for its candidate

	mu    sync.Mutex
	saved hardState
}

var _ raft.StableStore = (*voteStore)(nil)

func openVotes(f folder, g guard) (*voteStore, error) {
	v := &voteStore{guard: g}
	b, err := f.read(votesFile)
	if err != nil {
		return nil, err
	}
	if b == nil {
		b = hardState{}.encode()
		if err := f.replace(votesFile, b); err != nil {
			return nil, err
		}
	}
	r := wire.NewReader(b)
	v.saved.term, v.saved.voteTerm = r.Fixed(), r.Fixed()
	candidate := r.Take(1)
	if err := r.End(); err != nil {
		return nil, err
	}
	v.saved.candidate = candidate[0]
	v.file, err = f.fs.OpenReadWrite(f.path(votesFile), vfs.WriteCategoryUnspecified)
	return v, err
}

func (v *voteStore) hardState() hardState {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.saved
}

// save returns no error, on which the library would panic. A failure has
// silenced the seat by the time that it returns.
func (v *voteStore) save(b hardState) {
	_ = v.guard.urgent("saving a vote", oneSync, func() error {
		if _, err := v.file.WriteAt(withChecksum(b.encode()), 0); err != nil {
			return err
		}
		return v.file.SyncData()
	})
	v.mu.Lock()
	defer v.mu.Unlock()
	v.saved = b
}

func (v *voteStore) setTerm(term uint64) {
	if b := v.hardState(); term != b.term {
		b.term = term
		v.save(b)
	}
}

func (v *voteStore) SetUint64(key []byte, n uint64) error {
	switch string(key) {
	case keyTerm:
		v.setTerm(n)
	case keyVoteTerm:
		v.voteTerm = n
	default:
		return errors.ErrUnsupported
	}
	return nil
}

func (v *voteStore) GetUint64(key []byte) (uint64, error) {
	if string(key) == keyTerm {
		return v.hardState().term, nil
	}
	return v.hardState().voteTerm, nil
}

// Set takes the candidate, which is all that the library stores as bytes.
func (v *voteStore) Set(_, candidate []byte) error {
	if len(candidate) != 1 {
		return errors.ErrUnsupported
	}
	v.save(hardState{v.hardState().term, v.voteTerm, candidate[0]})
	return nil
}

func (v *voteStore) Get([]byte) ([]byte, error) {
	if b := v.hardState(); b.candidate != 0 {
		return []byte{b.candidate}, nil
	}
	return nil, nil
}
