package host

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	devices = 1000
	warmUp  = 30 * time.Second
)

// dip is a storm: a crossing at 11 s, and a release at about 19.4 s.
func dip() *scenario.Scenario {
	s := scenario.Default()
	s.Duration = 70 * time.Second
	s.Regions = []scenario.Region{{Name: "north", Devices: 600, MW: 0.45}, {Name: "coast", Devices: 400, MW: 0.3}}
	s.Fleet.Clock.DriftPPM = 100
	s.Frequency.Points = []scenario.Point{
		{At: 10 * time.Second, Hz: 50},
		{At: 12 * time.Second, Hz: 49.6},
		{At: 18 * time.Second, Hz: 49.6},
		{At: 18400 * time.Millisecond, Hz: 50},
	}
	return &s
}

type run struct {
	*Host
	t       *testing.T
	cluster *cluster
	folder  history.Memory
	disk    disk
	zero    time.Time
}

func start(t *testing.T, s *scenario.Scenario) *run { return startPaced(t, s, 0) }

func startPaced(t *testing.T, s *scenario.Scenario, packetRate int) *run {
	r := &run{t: t, cluster: newCluster(s), zero: time.Now().Add(warmUp)}
	var err error
	r.Host, err = Start(t.Context(), Config{
		Scenario: s, Count: 1, Lanes: 1, Enroller: r.cluster, Clock: r.cluster.clock,
		Listen: r.cluster.listen, Disk: &r.disk, History: &r.folder, PacketRate: packetRate,
	})
	if err != nil {
		t.Fatal(err)
	}
	r.SetZero(r.zero)
	return r
}

func (r *run) at(d time.Duration) Stats {
	time.Sleep(time.Until(r.zero.Add(d)))
	return r.Stats()
}

// finish plays to the end, and visits every device's history.
func (r *run) finish(visit func(*history.Life)) {
	r.Wait(r.t.Context())
	if err := r.Close(); err != nil {
		r.t.Fatal(err)
	}
	for lane := range r.lanes {
		if err := history.ReadLane(&r.folder, 0, lane, visit); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *run) expectOneReportEach() {
	for id, n := range r.cluster.reports {
		if n != 1 {
			r.t.Errorf("device %v saved %d reports, want 1", id, n)
		}
	}
	if len(r.cluster.reports) != devices {
		r.t.Errorf("%d devices saved a report, want %d", len(r.cluster.reports), devices)
	}
}

func TestAPacketRateDelaysAStormAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startPaced(t, dip(), 2000)
		before, during := r.at(19*time.Second), r.at(19600*time.Millisecond)
		if sent := during.Sent - before.Sent; sent > 800 || during.Rearming == 0 {
			t.Errorf("sent %d datagrams in 0.4 s at 2,000 a second, and %d devices are left", sent, during.Rearming)
		}
		if after := r.at(21 * time.Second); after.Rearming != 0 || after.Sent-before.Sent > 2*devices+200 {
			t.Errorf("from %+v to %+v, want all re-armed by two datagrams each", before, after)
		}
		r.finish(func(*history.Life) {})
		r.expectOneReportEach()
	})
}

func TestStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		r := start(t, s)
		if got := r.at(0); got.Planned != devices || got.Delivered != 0 {
			t.Errorf("at time zero: %+v, want every device planned and nothing delivered", got)
		}
		if got := r.at(12 * time.Second); got.Activated != devices || got.Delivered < s.Share().Percent(97) || got.Delivered > s.Share().Percent(105) {
			t.Errorf("a second after the crossing: %+v, want all activated and about %d W", got, s.Share())
		}
		before := r.at(19 * time.Second)
		after := r.at(19600 * time.Millisecond)
		if sent := after.Sent - before.Sent; after.Activated != 0 || after.Rearming != 0 || sent < 2*devices || sent > 2*devices+100 {
			t.Errorf("after the release: %+v, want all re-armed by two datagrams each, not %d in all", after, sent)
		}
		if got := r.at(42 * time.Second).Delivered; got < s.Share().Percent(35) || got > s.Share().Percent(65) {
			t.Errorf("half way through the restoring %d W are still off, want about half of %d", got, s.Share())
		}
		if got := r.at(68 * time.Second); got.Delivered != 0 || got.Lag > 5*time.Millisecond {
			t.Errorf("at the end: %+v, want everything restored and no lag beyond the grain", got)
		}

		var toFull []time.Duration
		crossing := history.At(r.zero.Add(11 * time.Second))
		r.finish(func(life *history.Life) {
			if !slices.IsSortedFunc(life.Records, func(a, b history.Record) int { return int(a.At - b.At) }) {
				t.Errorf("device %x: its history goes back in time", life.ID)
			}
			if i := slices.IndexFunc(life.Records, func(r history.Record) bool { return r.Kind == history.Power && r.Watts > 0 }); i >= 0 {
				toFull = append(toFull, life.Records[i].At.Sub(crossing))
			}
		})
		slices.Sort(toFull)
		median, worst := toFull[len(toFull)/2], toFull[len(toFull)-1]
		t.Logf("crossing to full power: median %v, worst %v", median, worst)
		if median > 350*time.Millisecond || worst > time.Second {
			t.Errorf("want a median of 0.35 s at most, and nobody over 1 s")
		}
		r.expectOneReportEach()
		for gateway, n := range r.cluster.packets {
			if mean := int(r.Stats().Sent) / 5; n < mean*3/4 || n > mean*5/4 {
				t.Errorf("gateway %v got %d datagrams, want about %d", gateway, n, mean)
			}
		}
	})
}

func TestStormOverHomeNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		s.Network = scenario.Network{RTT: 120 * time.Millisecond, RTTP99: 900 * time.Millisecond, Loss: 0.01, Duplicate: 0.005}
		s.Fleet.Chatty = scenario.Chatty{Share: 0.01, Factor: 20}
		r := start(t, s)
		if got := r.at(19500 * time.Millisecond); got.Rearming < devices/2 {
			t.Errorf("just after the release: %+v, want most devices still waiting", got)
		}
		if got := r.at(25 * time.Second); got.Rearming != 0 || got.Shed != 0 {
			t.Errorf("five seconds later: %+v, want none", got)
		}

		var trips []time.Duration
		r.finish(func(life *history.Life) {
			var sent history.Record
			keyed := false // the first request also waits for a handshake
			for _, record := range life.Records {
				if record.Kind == history.Sent {
					sent = record
				} else if record.Kind == history.Got && record.Request == sent.Request {
					if keyed {
						trips = append(trips, record.At.Sub(sent.At))
					}
					sent.Request = 0
					keyed = true
				}
			}
		})
		slices.Sort(trips)
		median, p95 := trips[len(trips)/2], trips[len(trips)*95/100]
		// Without loss the 95th percentile would be 500 ms; 2% of the trips are lost.
		if median < 120*time.Millisecond || median > 140*time.Millisecond || p95 < 530*time.Millisecond || p95 > 750*time.Millisecond {
			t.Errorf("round trips: median %v, 95th percentile %v; want about 130 ms and 630 ms", median, p95)
		}
		r.expectOneReportEach()
	})
}

func TestCutRegionFallsBackAndReportsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cut := dip(), 40*time.Second
		s.Contract.Lease = 10 * time.Second
		s.Faults = []scenario.Fault{{Do: scenario.CutRegion, Region: "coast", For: &cut}}
		r := start(t, s)
		if got := r.at(cut); got.Rearming != 400 {
			t.Errorf("at the end of the cut: %+v, want the coast's 400 waiting", got)
		}
		if got := r.at(cut + 15*time.Second); got.Rearming != 0 {
			t.Errorf("15 s after the cut: %+v, want none waiting", got)
		}
		r.finish(func(life *history.Life) {
			for _, record := range life.Records {
				if record.Kind == history.Began && (record.Version == 0) != (life.Region == 1) {
					t.Errorf("a device of region %d answered with version %d", life.Region, record.Version)
				}
			}
		})
		r.expectOneReportEach()
	})
}

func TestACutMayLoseOneDirectionForSomeHomes(t *testing.T) {
	for lose, heard := range map[scenario.Direction]bool{scenario.Requests: false, scenario.Replies: true} {
		synctest.Test(t, func(t *testing.T) {
			s := dip()
			s.Faults = []scenario.Fault{{Do: scenario.CutRegion, Region: "coast", Lose: lose, Share: 0.5}}
			r := start(t, s)
			waiting, struck := r.at(40*time.Second).Rearming, 0
			r.finish(func(life *history.Life) {
				struck += len(slices.DeleteFunc(life.Records, func(r history.Record) bool { return r.Kind != history.CutOff }))
			})
			if waiting != struck || struck < 170 || struck > 230 {
				t.Errorf("losing %s: %d homes still wait and %d are recorded as cut off, want about 200 of each", lose, waiting, struck)
			}
			if saved := int(r.cluster.shard.Summary().Reports); (saved == devices) != heard {
				t.Errorf("losing %s: %d reports of %d reached the cluster", lose, saved, devices)
			}
		})
	}
}

func TestReportsSurviveALossOfPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cut, dark := dip(), 10*time.Second, 10*time.Second
		s.Faults = []scenario.Fault{
			{At: 15 * time.Second, Do: scenario.CutRegion, Region: "north", For: &cut},
			{At: 21 * time.Second, Do: scenario.RebootDevices, Share: 0.5, For: &dark},
		}
		r := start(t, s)
		if got := r.at(30 * time.Second); got.Planned < 440 || got.Planned > 560 {
			t.Errorf("during the outage: %+v, want about half with a plan", got)
		}
		if got := r.at(34 * time.Second); got.Planned != devices {
			t.Errorf("after the outage: %+v, want all with a plan", got)
		}
		r.finish(func(*history.Life) {})
		r.expectOneReportEach()
		if floor := r.cluster.shard.Summary().Floor[plan.Deepest]; floor < s.Share() {
			t.Errorf("%d W are armed at the end, want %d", floor, s.Share())
		}
	})
}

func TestAnActivationCutShortIsReportedUpToItsCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, dark := dip(), 10*time.Second
		s.Faults = []scenario.Fault{{At: 17 * time.Second, Do: scenario.RebootDevices, Share: 1, For: &dark}}
		r := start(t, s)
		var energy unit.Millijoules
		r.finish(func(life *history.Life) {
			if i := slices.IndexFunc(life.Records, func(r history.Record) bool { return r.Kind == history.Reported }); i >= 0 {
				energy += life.Records[i].Energy
			}
		})
		r.expectOneReportEach()
		// The dip was 6 s old, and its last checkpoint at most 0.25 s.
		if seconds := energy.Joules() / float64(s.Share()); seconds < 5.4 || seconds > 6 {
			t.Errorf("the share was reported for %.1f s", seconds)
		}
	})
}

func TestLiveControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		s.Frequency = scenario.Default().Frequency
		r := start(t, s)
		r.at(0)
		r.Cut("coast", true)
		r.Play(scenario.Frequency{Points: []scenario.Point{{Hz: 49.5}, {At: 2 * time.Second, Hz: 49.5}, {At: 2 * time.Second, Hz: 50}}})
		if got, armed := r.at(time.Second), r.cluster.summary().Floor[plan.Deepest]; got.Delivered < armed.Percent(99) {
			t.Errorf("in the dip: %+v, want the %d W that are armed", got, armed)
		}
		if got := r.at(5 * time.Second); got.Rearming != 400 {
			t.Errorf("after the dip: %+v, want the coast's 400 waiting", got)
		}
		r.Cut("coast", false)
		r.finish(func(*history.Life) {})
		r.expectOneReportEach()
	})
}

func TestFullDiskStopsTheHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, dip())
		r.disk.mutex.Lock()
		r.disk.failure = syscall.ENOSPC
		r.disk.mutex.Unlock()
		r.Wait(t.Context())
		if err := r.Close(); !errors.Is(err, syscall.ENOSPC) || r.Stats().Sent != 0 {
			t.Errorf("got %v and %+v, want the disk's error and nothing sent", err, r.Stats())
		}
	})
}

func TestSlicesMakeTheSameFleet(t *testing.T) {
	fleet := func(count int) map[string]uint64 {
		seeds := map[string]uint64{}
		for index := range count {
			h := Host{config: Config{Scenario: dip(), Index: index, Count: count}}
			members, applicants := h.populate()
			for i, m := range members {
				seeds[applicants[i].Name] += m.seed
			}
		}
		return seeds
	}
	whole, sliced := fleet(1), fleet(7)
	for name, seed := range whole {
		if sliced[name] != seed {
			t.Fatalf("%s differs, is missing or is doubled when the fleet is cut in seven", name)
		}
	}
	if len(whole) != devices || len(sliced) != devices {
		t.Errorf("%d and %d devices, want %d", len(whole), len(sliced), devices)
	}
}

func TestNetworkLandsInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	n := newNetwork(scenario.Network{}, random, 200)
	for i := range 201 {
		at := random.IntN(256)
		if launched := n.launch(flight{lands: history.Time(at), data: []byte{byte(at)}}); launched != (i < 200) {
			t.Fatalf("flight %d launched: %v, with room for 200", i, launched)
		}
	}
	landed := 0
	for now := range history.Time(256) {
		for f, ok := n.land(now); ok; f, ok = n.land(now) {
			landed++
			if f.lands != now || f.data[0] != byte(now) {
				t.Fatalf("at %d landed %+v", now, f)
			}
		}
	}
	if landed != 200 {
		t.Errorf("%d landed, want 200", landed)
	}
}
