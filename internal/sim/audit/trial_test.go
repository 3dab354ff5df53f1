//go:build audit

package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/cli/clitest"
	"prearm/internal/sim/check"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/history"
	"prearm/internal/sim/host"
	"prearm/internal/sim/observe"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/run"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
)

func TestMain(m *testing.M) { clitest.Main(m) }

const lanes = 2

var seed = sync.OnceValue(func() uint64 {
	given, _ := strconv.ParseUint(os.Getenv("PREARM_SEED"), 10, 64)
	return cmp.Or(given, 1_000_000+rand.Uint64N(1_000_000))
})

// A trial is one scenario on real nodes, with something else going on as well.
type trial struct {
	*testing.T
	*scenario.Scenario
	dir, program string
	cluster      *rig.Cluster
	victims      []fault.Node
	client       *client.Client
	devices      *host.Host
	listen       func() (udp.Conn, error)
	zero         time.Time

	// meanwhile each run from time zero, and afterwards once the run is settled.
	meanwhile  []func(context.Context)
	afterwards []func()
	// guests are devices that the trial enrolled itself, which no host plays.
	guests sync.Map
	// stops is how many nodes are meant to stop by themselves.
	stops int
	// amend, if set, corrects the record of what was sold.
	amend func(*history.Run)
	// corrections add to the finished history what only the trial knows.
	corrections []func(history.Folder) error
}

// newTrial founds a cluster for a scenario in testdata. The seed picks the
// fleet, and moves each fault by up to a tenth of a second.
func newTrial(test *testing.T, name string) *trial {
	test.Parallel()
	t := &trial{T: test, dir: test.TempDir(), program: clitest.Program(test)}
	t.listen = func() (udp.Conn, error) { return udp.Listen("127.0.0.1:0") }
	if keep := os.Getenv("PREARM_KEEP"); keep != "" {
		t.dir = filepath.Join(keep, fmt.Sprint(strings.ReplaceAll(test.Name(), "/", "-"), "-", seed()))
	}
	var err error
	t.Scenario, err = scenario.Load(filepath.Join("testdata", name+".yaml"))
	t.must(err)
	t.Seed = seed()
	dice := t.dice(0)
	for i := range t.Faults {
		t.Faults[i].At += time.Duration(dice.IntN(100)) * time.Millisecond
	}
	t.must(run.Folder(t.dir).Begin(t.Scenario))
	t.cluster, err = rig.New(rig.Config{Scenario: t.Scenario, Program: t.program, Dir: t.path("cluster"), Logs: t.path("logs"), Witness: true})
	t.must(err)
	t.Cleanup(t.killNodes)
	for _, n := range t.cluster.Nodes {
		t.victims = append(t.victims, n)
	}
	t.client, err = client.New(t.cluster.Empowered)
	t.must(err)
	t.Cleanup(t.client.Close)
	return t
}

func (t *trial) must(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ok is must for any goroutine.
func (t *trial) ok(err error) bool {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
	return err == nil
}

func (t *trial) dice(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(t.Seed, stream)) }
func (t *trial) path(names ...string) string   { return filepath.Join(t.dir, filepath.Join(names...)) }
func (t *trial) history() history.Dir          { return run.Folder(t.dir).History() }
func (t *trial) now() time.Duration            { return time.Since(t.zero).Round(time.Millisecond) }
func (t *trial) until(at time.Duration)        { time.Sleep(time.Until(t.zero.Add(at))) }

func (t *trial) killNodes() {
	for _, n := range t.cluster.Nodes {
		n.Kill()
	}
}

// await reports whether something came true in time.
func (t *trial) await(timeout time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// play plays the scenario, and demands every promise and a full recovery.
func (t *trial) play() *check.Summary {
	chatter, err := os.Create(t.path("logs", "observer.log"))
	t.must(err)
	defer chatter.Close()
	observer := observe.New(t.Scenario, t.client, chatter)
	t.conduct(observer)

	books, err := observer.Settle(t.Context(), time.Minute)
	t.must(err)
	for _, after := range t.afterwards {
		after()
	}
	for i := range books.Events {
		rows := &books.Events[i].Rows
		*rows = slices.DeleteFunc(*rows, func(r history.Row) bool { return t.isGuest(r.Device) })
	}
	if err := t.cluster.Close(); err != nil && (t.stops == 0 || strings.Count(err.Error(), "\n") >= t.stops) {
		t.Error(err)
	}
	for i, n := range t.cluster.Nodes {
		t.must(run.RecordNode(t.history(), i, n))
	}
	t.must(errors.Join(history.WriteSettlement(t.history(), books), observer.Write(t.history(), nil)))
	if t.amend != nil {
		record, err := history.ReadRun(t.history())
		t.must(err)
		t.amend(&record)
		t.must(history.WriteRun(t.history(), record))
	}
	for _, correct := range t.corrections {
		t.must(correct(t.history()))
	}
	return t.judge()
}

func (t *trial) isGuest(device uint64) bool {
	_, is := t.guests.Load(device)
	return is
}

func (t *trial) conduct(observer *observe.Observer) {
	player, err := fault.NewPlayer(t.Scenario, fault.Cluster{Nodes: t.victims, Leader: observer.Leader, Sever: t.cluster.Sever, SetRate: t.cluster.SetRate, Report: observer.Note})
	t.must(err)
	var others sync.WaitGroup
	defer others.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	t.must(t.cluster.Start(ctx, observer.AwaitCluster))
	others.Go(func() { observer.Watch(ctx) })

	flash, err := os.Create(t.path("flash"))
	t.must(err)
	defer flash.Close()
	t.devices, err = host.Start(ctx, host.Config{
		Scenario: t.Scenario, Count: 1, Lanes: lanes, Enroller: t.client, Clock: clock.NewRuntime(), Listen: t.listen, Disk: flash, History: t.history(),
	})
	t.must(err)
	defer func() { t.ok(t.devices.Close()) }()
	t.must(observer.AwaitArmed(ctx))
	if testing.Short() {
		t.Skip("the fleet is armed, and -short goes no further")
	}

	t.zero = time.Now().Add(player.Lead())
	observer.Begin(t.zero)
	t.devices.SetZero(t.zero)
	for _, work := range t.meanwhile {
		others.Go(func() { work(ctx) })
	}
	t.must(player.Play(ctx, t.zero))
	t.devices.Wait(ctx)
}

func (t *trial) judge() *check.Summary {
	s, err := run.Folder(t.dir).Judge()
	t.must(err)
	for i, r := range t.Regions {
		// It must end with the scenario's share, whatever it held meanwhile.
		got := &s.Regions[i]
		got.ReportedEnd, got.DeliverableEnd = got.ReportedEnd*got.MW/r.MW, got.DeliverableEnd*got.MW/r.MW
	}
	if lacks := s.Unrecovered(); !s.Kept() || len(lacks) > 0 {
		s.Print(t.Output())
		t.Errorf("seed %d: broken %q, unrecovered %q", t.Seed, s.Broken(), lacks)
	}
	p, checked := s.Promises, 0
	tallies := []check.Tally{p.Act, p.Lease, p.Capacity, p.Version, p.Saved, p.Settlement, p.Overshoot, p.Owner, p.Envelope, p.Energy}
	for _, tally := range tallies {
		checked += tally.Checked
		if tally.Checked == 0 {
			t.Errorf("a promise was not put to the test: %+v", p)
		}
	}
	for _, r := range s.Regions {
		if r.BorrowedMax > 0.25 {
			t.Errorf("%s borrowed %v of its share", r.Name, r.BorrowedMax)
		}
	}
	t.judgeFallbacks()
	t.Logf("seed %d: %d devices, %d saved reports, %d records, %d cases checked, host lag %.0f ms", t.Seed, s.Devices, p.Saved.Checked, s.Records, checked, s.HostLagMSMax)
	return s
}

func (t *trial) eachLife(visit func(*history.Life)) {
	for lane := range lanes {
		t.must(history.ReadLane(t.history(), 0, lane, visit))
	}
}

// judgeFallbacks holds a region's fallbacks to a fifth of its share.
func (t *trial) judgeFallbacks() {
	sums := make([]float64, len(t.Regions))
	t.eachLife(func(l *history.Life) { sums[l.Region] += float64(l.Fallback.Watts) })
	for i, r := range t.Regions {
		if part := sums[i] / float64(r.Share()); part == 0 || part > 0.2 {
			t.Errorf("the fallbacks of %s are %v of its share", r.Name, part)
		}
	}
}

// doneWithin30s demands that every device was re-armed within 30 s of its
// release, or of the end of the last fault.
func (t *trial) doneWithin30s(s *check.Summary) {
	var healed time.Duration
	for _, f := range t.Faults {
		healed = max(healed, f.Until())
	}
	for _, storm := range s.Storms {
		if done := storm.AtS + float64(storm.WaitMS.Max)/1000; done > max(storm.AtS, healed.Seconds())+30 {
			t.Errorf("the storm of %.1f s ended at %.1f s, and the last fault at %v", storm.AtS, done, healed)
		}
	}
}

func (t *trial) read(dir, name string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, name))
	t.ok(err)
	return data
}
