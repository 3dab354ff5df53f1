package multiraft

import (
	"bytes"
	"errors"
	"io"

	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// Salvage closes a replica, and writes all that its seat holds: a backup as of its snapshot, and then a frame
// for each later entry, with its position. No entry is applied, so one that halts its group does no harm.
func (h *Host) Salvage(id GroupID, shelf *archive.Shelf, w io.Writer) error {
	h.Close(id)
	r, err := Reader{h.Storage, h.openWAL}.Remains(id, shelf)
	if r == nil {
		return err
	}
	err = r.writeStart(w, r.snapshotAt, r.snapshot)
	for _, entry := range r.entries {
		if err == nil {
			err = writeFrame(w, wire.Bytes(position{Term: entry.Term, Index: entry.Index}.Append(nil), entry.Data))
		}
	}
	return err
}

// ReplaySalvage reads what [Host.Salvage] wrote, into a new machine. It returns that machine's snapshot, and all of the history.
func ReplaySalvage(file []byte, newMachine func(GroupID) Machine, s Succession) (state []byte, history []archive.Deposit, err error) {
	r, err := readSalvage(bytes.NewReader(file))
	if err != nil {
		return nil, nil, errors.New("it is damaged, or is not a seat that a node has set aside: use another node's copy")
	}
	state, err = r.Replay(newMachine(r.id), s)
	return state, r.deposits, err
}

func readSalvage(file *bytes.Reader) (r Remains, err error) {
	if r.id, r.snapshotAt, r.snapshot, err = readSnapshot(file); err != nil {
		return r, err
	}
	var p historyChunk
	for p.through < r.snapshotAt.Index {
		frame, err := readFrame(file)
		if err == nil {
			p, err = decodeNextChunk(frame, p.through)
		}
		if err != nil {
			return r, err
		}
		r.deposits = append(r.deposits, p.deposits...)
	}
	for file.Len() > 0 {
		frame, err := readFrame(file)
		body := wire.NewReader(frame)
		at := raftstore.ReadPosition(&body)
		r.entries = append(r.entries, &logEntry{Index: at.Index, Term: at.Term, Data: body.Bytes()})
		if err := errors.Join(err, body.End()); err != nil {
			return r, err
		}
	}
	return r, nil
}
