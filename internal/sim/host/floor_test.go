//go:build unix

package host

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/clock"
	"prearm/internal/handshake/handshaketest"
	"prearm/internal/plan"
	"prearm/internal/seal"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/udp"
	"prearm/internal/unit"
)

// BenchmarkFloor plays the contract's storm, over real sockets and a real disk,
// against doors that grant everything and store nothing. No cluster can show a
// shorter wait on the same machine. The CPU is that of both ends.
func BenchmarkFloor(b *testing.B) {
	s := dip()
	s.Regions = []scenario.Region{{Name: "all", Devices: 240_000, MW: 180}}
	s.Frequency.Points = []scenario.Point{{Hz: 49.6}, {At: 2 * time.Second, Hz: 49.6}, {At: 2400 * time.Millisecond, Hz: 50}}
	const release, over = 3200 * time.Millisecond, 6200 * time.Millisecond

	var waits []time.Duration
	var storm, lag time.Duration
	for b.Loop() {
		dir, enroller := b.TempDir(), newCluster(s)
		file, err := os.Create(filepath.Join(dir, "disk"))
		must(err)
		h, err := Start(b.Context(), Config{
			Scenario: s, Count: 1, Enroller: enroller, Doors: yesDoors(b, enroller.keys), Clock: clock.NewRuntime(),
			Listen: func() (udp.Conn, error) { return udp.Listen("127.0.0.1:0") }, Disk: file, History: history.Dir(dir),
		})
		must(err)
		for h.Stats().Planned < s.Devices() {
			time.Sleep(bootSpread)
		}
		h.SetZero(time.Now())
		time.Sleep(release)
		before := cpuTime()
		time.Sleep(over - release)
		storm, lag = storm+cpuTime()-before, max(lag, h.Stats().Lag)
		if got := h.Stats(); got.Rearming+got.Activated > 0 {
			b.Errorf("unfinished: %+v", got)
		}
		must(h.Close())
		must(file.Close())
		for lane := range h.lanes {
			must(history.ReadLane(history.Dir(dir), 0, lane, func(life *history.Life) { waits = append(waits, waitOf(life)) }))
		}
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(lag.Milliseconds()), "lag-ms")
	b.ReportMetric(float64(storm.Microseconds())/float64(len(waits)), "cpu-µs/device")
}

func waitOf(life *history.Life) time.Duration {
	var released history.Time
	var fresh uint64
	for _, r := range life.Records {
		switch {
		case r.Kind == history.Ended:
			released = r.At
		case r.Kind == history.Holds && released != 0 && fresh == 0:
			fresh = r.Version
		case r.Kind == history.Got && fresh != 0 && r.Recorded >= fresh:
			return r.At.Sub(released)
		}
	}
	return time.Hour
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// yesDoors opens as many doors as five nodes of four cores have cores.
func yesDoors(b *testing.B, keys *handshaketest.Cluster) (addrs []netip.AddrPort) {
	for range 20 {
		conn, err := udp.ListenWide("127.0.0.1:0")
		must(err)
		b.Cleanup(func() { must(conn.Close()) })
		addrs = append(addrs, conn.LocalAddr())
		go sayYes(conn, keys)
	}
	return addrs
}

func sayYes(conn udp.Conn, keys *handshaketest.Cluster) {
	batch := udp.NewBatch(burst, seal.MaxDatagram)
	var q checkin.Request
	var reply []byte
	grant := func(_ checkin.DeviceID, body []byte) []byte {
		must(q.Decode(body))
		a := checkin.Reply{Number: q.Number, Recorded: q.Version, Time: unit.FromTime(time.Now()), Next: time.Minute}
		for _, report := range q.Reports {
			a.Saved = report.Number
		}
		if !q.AckOnly {
			a.Plan = plan.Plan{Version: q.Version + 1, Curve: plan.Curve{Watts: q.Offer}, Lease: 2 * time.Minute, Sustain: 15 * time.Minute}
		}
		reply = a.Append(reply[:0])
		return reply
	}
	for {
		n, err := conn.Receive(batch, time.Second)
		if err != nil {
			return
		}
		for i, p := range batch[:n] {
			x, message, err := seal.ParsePost(p.Data)
			must(err)
			answer, err := keys.Answer(message, grant)
			must(err)
			batch[i].Data = seal.AppendAck(p.Data[:0], x, answer)
		}
		conn.Send(batch[:n])
	}
}
