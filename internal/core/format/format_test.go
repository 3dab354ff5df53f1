package format_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"prearm/device"
	"prearm/internal/core/format"
	"prearm/internal/core/format/formattest"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestFormatOfEntries(t *testing.T) {
	f := format.Shipped.Newest()
	formattest.Pin(t, f.Number, "entries.txt", formattest.Encoded(func(e shard.Entry) []byte { return f.AppendEntry(&e, nil) }))
}

// Check-ins are in the logs, so their layout is part of the format as well as of the protocol.
func TestFormatOfCheckIns(t *testing.T) {
	formattest.Pin(t, format.Shipped.Newest().Number, "check-ins.txt", slices.Concat(
		formattest.Encoded(func(q checkin.Request) []byte { return q.Append(nil) }),
		formattest.Encoded(func(a checkin.Reply) []byte { return a.Append(nil) }),
	))
}

// A device's state has a number of its own, in its first byte. Raising that names a new file.
func TestFormatOfADevicesState(t *testing.T) {
	name := fmt.Sprintf("device-state-%d.txt", new(device.State).Append(nil)[0])
	formattest.Pin(t, format.Shipped.Newest().Number, name, formattest.Encoded(func(s device.State) []byte { return s.Append(nil) }))
}

func TestEveryFormatOpensItsEntriesAndSnapshotsWithItsNumber(t *testing.T) {
	for _, f := range format.Shipped {
		for _, encoded := range [][]byte{f.AppendEntry(new(shard.Entry), nil), f.Snapshot(shard.New(1))} {
			if found, err := format.Shipped.Of(encoded); err != nil || found.Number != f.Number {
				t.Errorf("format %d wrote %x: %v", f.Number, encoded, err)
			}
		}
	}
}

func TestALaterFormatIsRefusedByItsNumber(t *testing.T) {
	later := format.Shipped.Newest().Number + 1
	_, _, err := format.Shipped.Restore([]byte{byte(later)})
	if err == nil || !strings.Contains(err.Error(), fmt.Sprint("has format ", later)) {
		t.Errorf("got %v", err)
	}
}
