package raftstore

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

// A HardState is what a replica must remember of elections.
type HardState struct {
	Term, voteTerm uint64
	candidate      byte // a server id, or zero
}

func (b HardState) encode() []byte {
	return append(wire.Fixed(wire.Fixed(nil, b.Term), b.voteTerm), b.candidate)
}

// A VoteStore keeps the HardState within one sector, which it overwrites in place.
// That is one sync for each step of an election, and a vote's term and its
// candidate, which the library sets apart, reach the disk together.
type VoteStore struct {
	file     vfs.File
	guard    Guard
	voteTerm uint64 // set, but still waiting for its candidate

	mu    sync.Mutex
	saved HardState
}

var _ raft.StableStore = (*VoteStore)(nil)

func openVotes(f Folder, g Guard) (*VoteStore, error) {
	v := &VoteStore{guard: g}
	b, err := f.read(votesFile)
	if err != nil {
		return nil, err
	}
	if b == nil {
		b = HardState{}.encode()
		if err := f.replace(votesFile, b); err != nil {
			return nil, err
		}
	}
	r := wire.NewReader(b)
	v.saved.Term, v.saved.voteTerm = r.Fixed(), r.Fixed()
	candidate := r.Take(1)
	if err := r.End(); err != nil {
		return nil, err
	}
	v.saved.candidate = candidate[0]
	v.file, err = f.FS.OpenReadWrite(f.path(votesFile), vfs.WriteCategoryUnspecified)
	return v, err
}

// HardState returns what was last saved.
func (v *VoteStore) HardState() HardState {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.saved
}

// save returns no error, on which the library would panic. A failure has
// silenced the replica by the time that it returns.
func (v *VoteStore) save(b HardState) {
	_ = v.guard.Foreground("saving a vote", OneSync, func() error {
		if _, err := v.file.WriteAt(WithChecksum(b.encode()), 0); err != nil {
			return err
		}
		return v.file.SyncData()
	})
	v.mu.Lock()
	defer v.mu.Unlock()
	v.saved = b
}

// SetTerm saves the term, if it has changed.
func (v *VoteStore) SetTerm(term uint64) {
	if b := v.HardState(); term != b.Term {
		b.Term = term
		v.save(b)
	}
}

// SetUint64 implements [raft.StableStore]. A vote's term is saved only with its candidate, by Set.
func (v *VoteStore) SetUint64(key []byte, n uint64) error {
	switch string(key) {
	case keyTerm:
		v.SetTerm(n)
	case keyVoteTerm:
		v.voteTerm = n
	default:
		return errors.ErrUnsupported
	}
	return nil
}

// GetUint64 implements [raft.StableStore].
func (v *VoteStore) GetUint64(key []byte) (uint64, error) {
	if string(key) == keyTerm {
		return v.HardState().Term, nil
	}
	return v.HardState().voteTerm, nil
}

// Set takes the candidate, which is all that the library stores as bytes.
func (v *VoteStore) Set(_, candidate []byte) error {
	if len(candidate) != 1 {
		return errors.ErrUnsupported
	}
	v.save(HardState{v.HardState().Term, v.voteTerm, candidate[0]})
	return nil
}

// Get returns the candidate, or nil.
func (v *VoteStore) Get([]byte) ([]byte, error) {
	if b := v.HardState(); b.candidate != 0 {
		return []byte{b.candidate}, nil
	}
	return nil, nil
}
