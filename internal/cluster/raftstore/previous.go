package raftstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"prearm/protocol/wire"
)

// In format 1 each replica's folder had a log of its own, in the layout of hashicorp/raft-wal, and a file
// for its vote. They are copied to the WAL when the folder is first opened. Saving the origin completes
// that, so after a crash it either begins again, or only the old files are left to delete.
const (
	previousSegmentsFile = "segments"
	previousVoteFile     = "votes"
)

// inherit copies format 1's vote and entries, if the folder has any, into an empty log.
func (s *Store) inherit() error {
	if err := s.inheritVote(); err != nil {
		return err
	}
	text, err := s.folder.read(previousSegmentsFile)
	if err != nil || text == nil {
		return err
	}
	var list struct{ Segments []previousSegment }
	if err := json.Unmarshal(text, &list); err != nil {
		return err
	}
	for _, segment := range list.Segments {
		if err := s.inheritSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) inheritVote() error {
	b, err := s.folder.read(previousVoteFile)
	if err != nil || b == nil {
		return err
	}
	r := wire.NewReader(b)
	term, votedIn, candidate := r.Fixed(), r.Fixed(), r.Take(1)
	if err := r.End(); err != nil {
		return err
	}
	vote := Vote{Term: term}
	if votedIn == term && candidate[0] != 0 {
		vote.For = uint64(candidate[0]-'0') + 1
	}
	s.Log.SetVote(vote)
	return s.Log.wal.flush(context.Background())
}

// A previousSegment is a file that begins at BaseIndex. Its entries count from MinIndex, and up to MaxIndex unless that is zero.
type previousSegment struct{ ID, BaseIndex, MinIndex, MaxIndex uint64 }

func (s *Store) inheritSegment(segment previousSegment) error {
	b, err := s.folder.readRaw(fmt.Sprintf("%020d-%016x.wal", segment.BaseIndex, segment.ID))
	if err != nil {
		return err
	}
	for i, frame := range previousFrames(b, segment.MaxIndex != 0) {
		index := segment.BaseIndex + uint64(i)
		if index < max(segment.MinIndex, s.snapshot.Index) || segment.MaxIndex != 0 && index > segment.MaxIndex {
			continue
		}
		// A term below the snapshot's is of a log that the snapshot overruled.
		switch entry, intact := previousEntry(frame); {
		case index == s.snapshot.Index:
		case intact && entry.Index == index && index == s.Log.Last().Index+1 && entry.Term >= s.Log.Last().Term:
			s.Log.Append(entry)
		default:
			s.Dropped++
		}
	}
	return s.Log.wal.flush(context.Background())
}

// previousFrames returns the entries of a segment. After its header come frames, each a kind, a length and
// a body padded to 8 bytes. A commit frame ends each write, and has that write's checksum for a length.
func previousFrames(b []byte, sealed bool) (entries [][]byte) {
	const fileHeader, frameHeader = 32, 8
	const entryFrame, indexFrame, commitFrame = 1, 2, 3
	var whole, committed, writeStart int
	for at := fileHeader; at+frameHeader <= len(b); {
		kind, length := b[at], binary.LittleEndian.Uint32(b[at+4:])
		if kind == commitFrame {
			whole, committed = committed, len(entries) // only the last write can be torn
			if sealed || checksum(b[writeStart:at]) == length {
				whole = committed
			}
			at += frameHeader
			writeStart = at
			continue
		}
		at += frameHeader
		if kind != entryFrame && kind != indexFrame || int64(length) > int64(len(b)-at) {
			break
		}
		if kind == entryFrame {
			entries = append(entries, b[at:][:length])
		}
		at += (int(length) + 7) &^ 7
	}
	return entries[:whole]
}

func previousEntry(frame []byte) (e Entry, intact bool) {
	const command = 0 // the other kinds were the library's own
	r := wire.NewReader(frame)
	e.Index, e.Term = r.Uint(), r.Uint()
	kind, data, sum := r.Uint(), r.Bytes(), r.Bytes()
	head := append(wire.Fixed(wire.Fixed(nil, e.Index), e.Term), byte(kind))
	switch {
	case kind == command && len(data) == 0:
		e.Data = []byte(Barrier)
	case kind == command:
		e.Data = data
	}
	return e, !r.Failed() && bytes.Equal(sum, binary.BigEndian.AppendUint32(nil, checksum(head, data)))
}

func (f Folder) removePrevious() error {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		if name == previousSegmentsFile || name == previousVoteFile || strings.HasSuffix(name, ".wal") {
			err = errors.Join(err, f.FS.Remove(f.path(name)))
		}
	}
	return err
}
