package raftstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"sync/atomic"

	"github.com/hashicorp/go-hclog"
	wal "github.com/hashicorp/raft-wal"
	"github.com/hashicorp/raft-wal/segment"
	"github.com/hashicorp/raft-wal/types"
)

const segmentsFile = "segments"

func openWAL(f Folder, size int, syncs *atomic.Uint64) (*wal.WAL, error) {
	list := segmentList{f, segment.NewFiler(f.Dir, segmentFiles{f, syncs}), size, syncs}
	return wal.Open(f.Dir, wal.WithSegmentFiler(list.filer), wal.WithMetaStore(list),
		wal.WithSegmentSize(size), wal.WithLogger(hclog.NewNullLogger()))
}

// segmentList keeps raft-wal's list of segments in one small file.
type segmentList struct {
	Folder
	filer *segment.Filer
	size  int
	syncs *atomic.Uint64
}

func (l segmentList) Load(string) (state types.PersistentState, err error) {
	b, err := l.read(segmentsFile)
	if err != nil || b == nil {
		return state, err
	}
	if err := json.Unmarshal(b, &state); err != nil {
		return state, err
	}
	if n := len(state.Segments); n > 0 { // init's is small, and alike for all replicas
		state.Segments[n-1].SizeLimit = max(state.Segments[n-1].SizeLimit, uint32(l.size))
	}
	return state, l.unseal(&state)
}

func (l segmentList) CommitState(state types.PersistentState) error {
	b, err := json.Marshal(state)
	if err != nil {
		return err
	}
	l.syncs.Add(2) // the file's and the folder's
	return l.replace(segmentsFile, b)
}

// unseal repairs a log that stopped between filling its last segment and
// listing the next. raft-wal opens such a log and then refuses every append.
// The cure is to copy that segment into one with room to spare.
func (l segmentList) unseal(state *types.PersistentState) error {
	if len(state.Segments) == 0 {
		return nil
	}
	info := &state.Segments[len(state.Segments)-1]
	tail, err := l.filer.RecoverTail(*info)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer tail.Close()
	if sealed, _, err := tail.Sealed(); err != nil || !sealed {
		return err
	}
	info.ID = state.NextSegmentID
	state.NextSegmentID++
	info.BaseIndex = info.MinIndex
	var entries []types.LogEntry
	for index := info.MinIndex; index <= tail.LastIndex(); index++ {
		raw, err := tail.GetLog(index)
		if err != nil {
			return err
		}
		entries = append(entries, types.LogEntry{Index: index, Data: bytes.Clone(raw.Bs)})
		info.SizeLimit += uint32(len(raw.Bs)) + 32 // and its frame
	}
	roomy, err := l.filer.Create(*info)
	if err != nil {
		return err
	}
	if err := errors.Join(roomy.Append(entries), roomy.Close()); err != nil {
		return err
	}
	return l.CommitState(*state)
}

// Votes have a file of their own.
func (segmentList) GetStable([]byte) ([]byte, error) { return nil, errors.ErrUnsupported }
func (segmentList) SetStable(_, _ []byte) error      { return errors.ErrUnsupported }
func (segmentList) Close() error                     { return nil }
