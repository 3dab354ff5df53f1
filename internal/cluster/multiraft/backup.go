package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// A group's backup is a series of frames, each a length, a body and a checksum.
// The first holds the group, a position and the snapshot there. If that is large, the first has only its
// start, and says how many frames hold the rest. Then come chunks of history, and the one that reaches that position is the last.
const (
	methodBackupHistory = "backup.history"

	usualFrame, maxFrame = 8 << 20, 1 << 30
)

// Backup writes all that a group had committed when it was called. It works from any node, and carries on if the leader changes.
// If the group still has the deposit that since names, it leaves out the history before that. It returns the
// index up to which it did so, and the mark for a later backup.
func (h *Host) Backup(ctx context.Context, id GroupID, since Mark, w io.Writer) (leftOut uint64, last Mark, err error) {
	at, state, err := h.fetchSnapshot(ctx, id)
	if err == nil {
		err = writeSnapshot(w, id, at, state, h.limits)
	}
	if err == nil {
		leftOut, err = h.sharedHistory(ctx, id, since, at.Index)
	}
	for after := leftOut; err == nil && after < at.Index; {
		var p historyChunk
		if p, err = h.fetchHistory(ctx, id, after, at.Index); err == nil {
			err = writeFrame(w, p.append(nil))
		}
		after, last = p.through, cmp.Or(p.mark(), last)
	}
	return leftOut, last, err
}

func (h *Host) fetchHistory(ctx context.Context, id GroupID, after, through uint64) (historyChunk, error) {
	frame, err := h.AskLeader(ctx, id, methodBackupHistory, wire.Uint(wire.Uint(nil, after), through))
	if err != nil {
		return historyChunk{}, err
	}
	return decodeNextChunk(frame, after)
}

func (h *Host) serveBackupHistory(_ context.Context, id GroupID, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	after, through := r.Uint(), r.Uint()
	if err := r.End(); err != nil {
		return nil, err
	}
	rep := h.Replica(id)
	if rep == nil {
		return nil, ErrNotLeader
	}
	if held, err := rep.historyHeld(); err != nil || held < through {
		return nil, ErrNotLeader // a deposed one
	}
	p, err := rep.readHistory(after, through)
	return p.append(nil), err
}

// Restore seeds an empty replica from a group's backup, and reads no further than
// its end. If amend is not nil it may change the snapshot, and must do so alike
// for all five seats. The seat stays empty unless the whole backup is sound.
func (s Storage) Restore(id GroupID, shelf *archive.Shelf, backup io.Reader, amend func(snapshot []byte) ([]byte, error)) error {
	return s.fill(id, shelf, func(st *raftstore.Store) error {
		group, at, state, err := readSnapshot(backup)
		if err != nil {
			return err
		}
		if group != id {
			return fmt.Errorf("the backup is of %v, not of %v", group, id)
		}
		if amend != nil {
			state, err = amend(state)
			if err != nil {
				return err
			}
		}
		if err := restoreHistory(st, backup, at.Index); err != nil {
			return err
		}
		return st.SaveState(at, state)
	})
}

// SnapshotIn returns the snapshot with which a group's backup begins.
func SnapshotIn(backup io.Reader) ([]byte, error) {
	_, _, state, err := readSnapshot(backup)
	return state, err
}

func restoreHistory(s *raftstore.Store, backup io.Reader, through uint64) error {
	if s.Shelf != nil {
		if err := s.Shelf.Cut(0); err != nil { // what a failed attempt left
			return err
		}
	}
	for after := uint64(0); after < through; {
		frame, err := readFrame(backup)
		if err != nil {
			return err
		}
		p, err := decodeNextChunk(frame, after)
		switch {
		case err == nil && s.Shelf != nil:
			err = s.SaveHistory(p.deposits, p.through)
		case err == nil && len(p.deposits) > 0:
			err = errors.New("the backup holds history for a group that keeps none")
		}
		if err != nil {
			return err
		}
		after = p.through
	}
	return nil
}

func writeSnapshot(w io.Writer, id GroupID, at position, state []byte, l limits) error {
	first := l.partOf(state, 0).data
	head := wire.Bytes(at.Append(wire.Uint(nil, id)), first)
	rest := slices.Collect(slices.Chunk(state[len(first):], max(len(first), 1)))
	if len(rest) > 0 {
		head = wire.Uint(head, len(rest))
	}
	for _, frame := range append([][]byte{head}, rest...) {
		if err := writeFrame(w, frame); err != nil {
			return err
		}
	}
	return nil
}

func readSnapshot(backup io.Reader) (id GroupID, at position, state []byte, err error) {
	head, err := readFrame(backup)
	if err != nil {
		return id, at, nil, err
	}
	r := wire.NewReader(head)
	id, at, state = readGroup(&r), raftstore.ReadPosition(&r), r.Bytes()
	var rest uint64
	if r.More() {
		rest = r.Uint()
	}
	for err = r.End(); err == nil && rest > 0; rest-- {
		var frame []byte
		frame, err = readFrame(backup)
		state = append(state, frame...)
	}
	return id, at, state, err
}

func decodeNextChunk(frame []byte, after uint64) (historyChunk, error) {
	r := wire.NewReader(frame)
	p := readChunk(&r)
	if r.End() != nil || p.after != after || p.through <= after {
		return p, fmt.Errorf("the backup has a gap in its history after entry %d", after)
	}
	return p, nil
}

func writeFrame(w io.Writer, body []byte) error {
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, len(body)+8), uint32(len(body)))
	_, err := w.Write(raftstore.WithChecksum(append(frame, body...)))
	return err
}

func readFrame(r io.Reader) ([]byte, error) {
	var frame bytes.Buffer // past usualFrame it grows with what arrives, whatever the length claims
	_, err := io.CopyN(&frame, r, 4)
	if err == nil {
		rest := int(min(binary.BigEndian.Uint32(frame.Bytes()), maxFrame)) + 4
		frame.Grow(min(rest, usualFrame) + bytes.MinRead)
		_, err = io.CopyN(&frame, r, int64(rest))
	}
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the backup is cut short; use another copy")
	} else if err != nil {
		return nil, err
	}
	b, err := raftstore.Verify(frame.Bytes())
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w; use another copy", err)
	}
	return b[4:], nil
}
