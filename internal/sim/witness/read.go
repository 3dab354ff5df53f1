package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"prearm/internal/node/shardserver"
	"prearm/internal/sim/history"
	"prearm/internal/sim/next"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A segment of the log is a series of records. Each begins with the length of its body, and that body's CRC-32C.
const recordHeader = 8

// Read returns the reports in a sync log, each with the time of its sync.
func Read(log io.Reader) (syncs []history.Sync, err error) {
	err = Entries(log, func(e Entry) {
		_ = shardserver.ReportsIn(next.Build, e.Data, func(device checkin.DeviceID, number checkin.ReportNumber) {
			syncs = append(syncs, history.Sync{ReportID: history.ReportID{Device: uint64(device), Number: uint64(number)}, At: e.At})
		})
	})
	return syncs, err
}

// An Entry is one of a shard's log, with the time of its sync.
type Entry struct {
	At           history.Time
	Shard, Index uint64
	Data         []byte // valid only during its visit
}

// Entries visits those in a sync log. A last block that is cut short is ignored: its sync never returned to the node.
func Entries(log io.Reader, visit func(Entry)) error {
	var header [blockHeader]byte
	var written bytes.Buffer
	for {
		written.Reset()
		_, err := io.ReadFull(log, header[:])
		if err == nil {
			_, err = io.CopyN(&written, log, int64(binary.BigEndian.Uint64(header[8:])))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		at := history.Time(binary.BigEndian.Uint64(header[:]))
		for _, entry := range shardEntries(written.Bytes()) {
			entry.At = at
			visit(entry)
		}
	}
}

// shardEntries returns the shards' entries in a piece of a segment, but for any that are torn.
func shardEntries(b []byte) (entries []Entry) {
	for len(b) >= recordHeader {
		size, sum := int(binary.BigEndian.Uint32(b)), binary.BigEndian.Uint32(b[4:])
		if b = b[recordHeader:]; size <= 0 || size > len(b) {
			break
		}
		r := wire.NewReader(b[:size])
		// A vote has no index. Group 0 is the fleet's, and holds no reports.
		group, _, index, _, _ := r.Uint(), r.Fixed(), r.Uint(), r.Uint(), r.Uint()
		if group != 0 && index != 0 && r.Len() > 0 && crc32.Checksum(b[:size], crc32.MakeTable(crc32.Castagnoli)) == sum {
			entries = append(entries, Entry{Shard: group, Index: index, Data: r.Take(r.Len())})
		}
		b = b[size:]
	}
	return entries
}
