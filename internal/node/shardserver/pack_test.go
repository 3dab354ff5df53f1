package shardserver

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"prearm/internal/cluster/packing"
	"prearm/internal/core/format"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestUnpackUndoesPack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		part := rapid.SliceOf(rapid.Byte()).Draw(t, "part")
		plain := append([]byte{1}, bytes.Repeat(part, rapid.IntRange(0, 1000).Draw(t, "times"))...)
		if got, err := packing.Unpack(packing.Pack(plain)); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("%d bytes came back as %d, with error %v", len(plain), len(got), err)
		}
	})
}

// Logs and backups hold entries from before they were packed, however large.
func TestEntriesAreReadPackedOrNot(t *testing.T) {
	const devices = 1000
	var e shard.Entry
	for id := range checkin.DeviceID(devices) {
		q := checkin.Request{Number: 1, Reports: []checkin.Report{{Number: 1}}}
		e.CheckIns = e.CheckIns.Append(id, q.Append(nil))
	}
	plain := e.Append(nil)
	small := packing.Pack(plain)
	if len(small) > len(plain)/2 {
		t.Errorf("packing left %d bytes of %d", len(small), len(plain))
	}
	for _, data := range [][]byte{plain, small} {
		reports := 0
		if err := ReportsIn(format.Shipped, data, func(checkin.DeviceID, checkin.ReportNumber) { reports++ }); err != nil || reports != devices {
			t.Errorf("an entry of %d bytes gave %d reports and error %v, want %d", len(data), reports, err, devices)
		}
	}
	packed := small[0]
	huge := []byte{packed, 0xff, 0xff, 0xff, 0xff, 0x07}
	for _, bad := range [][]byte{{packed}, huge, small[:len(small)-1], slices.Concat(small, small)} {
		if _, err := packing.Unpack(bad); err == nil {
			t.Errorf("unpacked %d bytes of a damaged message", len(bad))
		}
	}
}
