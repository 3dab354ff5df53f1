package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
	"github.com/hashicorp/raft-wal/segment"

	"prearm/internal/node/shardserver"
	"prearm/internal/sim/history"
	"prearm/internal/sim/next"
	"prearm/protocol/checkin"
)

// The layout of raft-wal's segment files: a header that starts with a magic
// number, and then frames that are padded to 8 bytes.
const (
	segmentMagic  = 0x58eb6b0d
	segmentHeader = 32
	frameHeader   = 8
)

// Read returns the reports in a sync log, each with the time of its sync. A last
// block that is cut short is ignored: its sync never returned to the node.
func Read(log io.Reader) ([]history.Sync, error) {
	var syncs []history.Sync
	var header [blockHeader]byte
	var written bytes.Buffer
	for {
		written.Reset()
		_, err := io.ReadFull(log, header[:])
		if err == nil {
			_, err = io.CopyN(&written, log, int64(binary.BigEndian.Uint64(header[8:])))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return syncs, nil
		} else if err != nil {
			return nil, err
		}
		at := history.Time(binary.BigEndian.Uint64(header[:]))
		for _, frame := range entryFrames(written.Bytes()) {
			reportsIn(frame, func(device checkin.DeviceID, number checkin.ReportNumber) {
				syncs = append(syncs, history.Sync{ReportID: history.ReportID{Device: uint64(device), Number: uint64(number)}, At: at})
			})
		}
	}
}

// entryFrames returns the entries in a piece of a segment, up to the first torn frame.
func entryFrames(b []byte) (frames [][]byte) {
	if len(b) >= segmentHeader && binary.LittleEndian.Uint32(b) == segmentMagic {
		b = b[segmentHeader:]
	}
	for len(b) >= frameHeader {
		kind, size := b[0], int(binary.LittleEndian.Uint32(b[4:]))
		b = b[frameHeader:]
		if kind == segment.FrameCommit {
			continue // has a checksum in place of a size
		}
		if kind != segment.FrameEntry && kind != segment.FrameIndex || size > len(b) {
			break
		}
		if kind == segment.FrameEntry {
			frames = append(frames, b[:size])
		}
		b = b[min((size+7)&^7, len(b)):]
	}
	return frames
}

// reportsIn visits the reports in one entry. It ignores an entry that a power cut tore, on which
// raft-wal's decoder may panic.
func reportsIn(frame []byte, visit func(checkin.DeviceID, checkin.ReportNumber)) {
	defer func() { _ = recover() }()
	var entry raft.Log
	if new(wal.BinaryCodec).Decode(frame, &entry) == nil && entry.Type == raft.LogCommand {
		_ = shardserver.ReportsIn(next.Build, entry.Data, visit)
	}
}
