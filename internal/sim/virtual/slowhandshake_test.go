package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// homesOnLines is sixty homes whose round trips all take the same time, and lose nothing.
// It ends with a dip, long after the last fault.
func homesOnLines(nodes int, trip time.Duration, faults string) string {
	return fmt.Sprintf(`
name: slow-handshake-%d-%v
duration: 6m
cluster: {nodes: %[1]d}
contract: {lease: 120s}
regions: [{name: north, devices: 60, mw: 0.03}]
network: {rtt: %[2]v, rtt_p99: %[2]v}
frequency: {points: [[270s, 50], [271s, 49.6], [276s, 49.6], [277s, 50]]}
faults: [%s]`, nodes, trip, faults)
}

func (o outcome) demandAllBack(t *testing.T) {
	t.Helper()
	if o.UnleasedAtEnd > 0 || o.Dips[0].OnFallback > 0 || o.MissingRecords > 0 {
		t.Fatalf("of %d homes, %d met the dip with no plan, %d have no record of it, and %d hold no plan at the end",
			o.Devices, o.Dips[0].OnFallback, o.MissingRecords, o.UnleasedAtEnd)
	}
	o.demandRecovery(t)
}

// The homes' keys expire while they are switched off, which in service takes a day and a half.
func TestHomesOnSlowLinesComeBackWithExpiredKeys(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, homesOnLines(5, 14*time.Second, "{at: 10s, do: reboot_devices, share: 1, for: 30s}"))
	play(t, s, crash, at(20*time.Second), discardKeys).demandAllBack(t)
}

// The directory of ten nodes comes in two pieces.
func TestNewHomesOnSlowLinesJoinALargeCluster(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, homesOnLines(10, 6*time.Second, "")), crash).demandAllBack(t)
}
