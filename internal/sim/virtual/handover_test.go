package virtual

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/check"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
)

const (
	// enough is the part of what is owed that must be there.
	enough = 0.97
	// shareBackWithin is how soon a region that is healed and released has its share again.
	shareBackWithin = 30 * time.Second
)

// northCut cuts the north off at 10 s, so that its leases end from about 80 s to 130 s.
func northCut(t *testing.T) *scenario.Scenario {
	s := shipped(t, "handover-quarter")
	s.Name, s.Contract.Cover = t.Name(), 100
	return s
}

// withDip gives a scenario one dip, which crosses the trigger at the given time and is released 8 s later.
func withDip(s *scenario.Scenario, crossing time.Duration) *scenario.Scenario {
	s.Frequency.Points = []scenario.Point{
		{Hz: 50},
		{At: crossing - time.Second, Hz: 50},
		{At: crossing + time.Second, Hz: 49.6},
		{At: crossing + 6750*time.Millisecond, Hz: 49.6},
		{At: crossing + 7150*time.Millisecond, Hz: 50},
	}
	return s
}

// losing narrows a scenario's first cut to one direction, or to a share of its homes.
func losing(s *scenario.Scenario, lose scenario.Direction, share float64) *scenario.Scenario {
	s.Faults[0].Lose, s.Faults[0].Share = lose, share
	return s
}

func killing(s *scenario.Scenario, region string, at time.Duration) *scenario.Scenario {
	kill := scenario.Fault{At: at, Do: scenario.Kill, Node: scenario.Targets{scenario.LeaderOf(region)}, For: new(20 * time.Second)}
	s.Faults = append(s.Faults, kill)
	return s
}

// demandNoHole demands 97% of what the connected regions could cover, at every
// moment and in every dip, and each share back in time.
func (o outcome) demandNoHole(t *testing.T) {
	t.Helper()
	o.demandRecovery(t)
	coverable := 1.0
	for _, r := range o.Recoveries {
		if r.Cut != nil {
			coverable = min(coverable, r.Cut.CoverableEnd)
		}
	}
	o.demand(t, o.Fleet.DeliverableMin >= enough*coverable, "the reserve fell to %v at %v s, where %v could be covered",
		o.Fleet.DeliverableMin, o.Fleet.DeliverableMinAtS, coverable)
	for _, dip := range o.Dips {
		o.demand(t, dip.OfContract == nil || *dip.OfContract >= enough*coverable, "the dip at %v s got too little", dip.AtS)
	}
	t.Logf("%+v, coverable %v", o.Fleet, coverable)
}

// demandSharesBack counts from the healing, or from the release of a dip that it fell in.
func (o outcome) demandSharesBack(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	for _, r := range o.Recoveries {
		i := slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.CutRegion && f.Region == r.Region })
		if i < 0 {
			continue
		}
		healed, limit := s.Faults[i].Until(), shareBackWithin
		for _, dip := range s.Dips() {
			if dip.Crossing <= healed && healed < dip.Release {
				limit += dip.Release - healed
			}
		}
		o.demand(t, r.ReportedMS <= check.Millis(limit.Milliseconds()), "%s had its share back only after %v", r.Region, r.ReportedMS)
		t.Logf("%s had its share back after %v, of %v", r.Region, r.ReportedMS, limit)
	}
}

func TestHandOver(t *testing.T) {
	depth.SkipUnlessLong(t)
	cases := map[string]func(*testing.T) *scenario.Scenario{
		"north": northCut,
		"short-lease": func(t *testing.T) *scenario.Scenario {
			s := northCut(t).Scaled(3) // leases end twice as fast, and in a smaller fleet chance alone makes a hole
			s.Contract.Lease, s.Duration = time.Minute, 110*time.Second
			s.Faults[0].For = new(70 * time.Second)
			return s
		},
		"cut-after-a-storm": func(t *testing.T) *scenario.Scenario {
			s := withDip(northCut(t), 2*time.Second)
			s.Faults[0].At = 13 * time.Second
			return s
		},
		"faulty-sensors": func(t *testing.T) *scenario.Scenario {
			s := northCut(t)
			s.Fleet.Stuck.Share = 0.05
			return s
		},
		"replies-lost":      func(t *testing.T) *scenario.Scenario { return losing(northCut(t), scenario.Replies, 0) },
		"requests-lost":     func(t *testing.T) *scenario.Scenario { return losing(northCut(t), scenario.Requests, 0) },
		"some-replies-lost": func(t *testing.T) *scenario.Scenario { return losing(northCut(t), scenario.Replies, 0.3) },
		"most-replies-lost": func(t *testing.T) *scenario.Scenario { return losing(northCut(t), scenario.Replies, 0.8) },
		"most-homes-cut":    func(t *testing.T) *scenario.Scenario { return losing(northCut(t), "", 0.8) },
		"lender-killed":     func(t *testing.T) *scenario.Scenario { return killing(northCut(t), "north", 120*time.Second) },
		"borrower-killed":   func(t *testing.T) *scenario.Scenario { return killing(northCut(t), "central", 120*time.Second) },
		"borrower-cut-too": func(t *testing.T) *scenario.Scenario {
			s := shipped(t, "handover-two")
			s.Faults[1].At, s.Faults[1].For = 140*time.Second, new(150*time.Second)
			s.Faults[0].For, s.Duration = new(280*time.Second), 325*time.Second
			s.Frequency.Points = s.Frequency.Points[:1]
			return s
		},
	}
	for _, name := range []string{"handover", "handover-quarter", "handover-scarce", "handover-two", "handover-in-event", "handover-long", "handover-droop"} {
		cases[name] = func(t *testing.T) *scenario.Scenario { return shipped(t, name) }
	}
	for name, build := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := build(t)
			o := play(t, s, crash)
			o.demandNoHole(t)
			o.demandSharesBack(t, s)
		})
	}
}

// The south's shard is down when a dip begins and the north is cut off. It comes back with a word of calm
// from before the dip, on which the north must not lend the shares that its homes are responding with.
func TestAShardBringsBackNoOldCalm(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: old-calm
duration: 190s
cluster: {nodes: 15}
contract: {lease: 12s, cover_percent: 100}
regions: [{name: north, devices: 150, mw: 0.09}, {name: south, devices: 300, mw: 0.09}]
frequency: {points: [[0s, 50], [72s, 50], [73s, 49.6], [130s, 49.6], [131s, 50]]}
faults: [{at: 60s, do: kill, node: [10, 11, 12], for: 45s}, {at: 70s, do: cut_region, region: north, for: 80s}]
`), crash).demandRecovery(t)
}

// The silent homes that answer such a dip stay in force until their load is back on,
// though their leases end. The reserve may be short by that much, and no more.
func TestADipAtAnySecondOfAHandOver(t *testing.T) {
	depth.SkipUnlessLong(t)
	first := 104
	step := 3
	if depth.Audit() {
		first = 80
		step = 1
	}
	for second := first; second <= 134; second += step {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			t.Parallel()
			s := withDip(northCut(t), time.Duration(second)*time.Second)
			s.Faults[0].For, s.Duration = nil, time.Duration(second+65)*time.Second
			o := play(t, s, crash)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
			o.demand(t, *o.Dips[0].OfContract >= enough, "the dip got %v of the contract", *o.Dips[0].OfContract)

			fleet, north, sold := o.Series.Fleet, o.Series.Regions[0], s.Share().MW()
			least := 2.0
			for i, deliverable := range fleet.Deliverable {
				stillOff := north.InForce[i] - north.Deliverable[i]
				least = min(least, (deliverable+stillOff)/sold)
			}
			o.demand(t, least >= enough, "with the silent homes that were still in force, the reserve was only %.4f", least)
			end := fleet.Deliverable[len(fleet.Deliverable)-1] / sold
			o.demand(t, end >= enough, "a minute after the release the reserve is %.4f", end)
			t.Logf("the dip got %v; the reserve fell to %v, and with the silent homes to %.4f", *o.Dips[0].OfContract, o.Fleet.DeliverableMin, least)
		})
	}
}

func (o outcome) demandWholeDips(t *testing.T) {
	t.Helper()
	o.demandRecovery(t)
	o.demand(t, len(o.Dips) > 0, "there was no dip")
	for _, dip := range o.Dips {
		o.demand(t, *dip.ReportedMin >= enough, "in the dip at %v s only %v was reported", dip.AtS, *dip.ReportedMin)
		if dip.NadirHz < 49.75 || dip.OfContract != nil { // one that only grazes the trigger is never surely owed
			o.demand(t, *dip.OfContract >= enough, "the dip at %v s got %v of the contract", dip.AtS, *dip.OfContract)
			t.Logf("at %v s: delivered %v, reported %v", dip.AtS, *dip.OfContract, *dip.ReportedMin)
		}
	}
}

func TestALongEventStaysWhole(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Run("long-event", func(t *testing.T) {
		t.Parallel()
		play(t, shipped(t, "long-event"), crash).demandWholeDips(t)
	})
	for file, stretch := range map[string][2]int{
		"gb-2019-08-09.csv": {140, 420}, "nordic-2026-06-01.csv": {0, 180}, "gb-2019-03-04-ordinary.csv": {280, 240},
	} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			s := recorded(t, file, stretch[0], stretch[1])
			s.Contract.Product, s.Fleet.Drift = contract.Static, 0.15
			play(t, s, crash).demandWholeDips(t)
		})
	}
}

// Restless homes stop so often that half a minute shows what would take ten.
func TestHomesThatStopInADipAreReplaced(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	play(t, parsed(t, `
name: brief-restless
duration: 80s
regions: [{name: north, devices: 1200, mw: 0.6}]
fleet: {drift: 0.9}
frequency: {points: [[0s, 50], [2s, 50], [3s, 49.6], [45s, 49.6], [45.4s, 50]]}
`), crash).demandWholeDips(t)
}

func TestASilentRegionRaisesAnAlarmWithinACheckInPeriod(t *testing.T) {
	t.Parallel()
	raisesAnAlarm(t, "")
}

func TestARegionThatHearsNoReplyRaisesTheSameAlarm(t *testing.T) {
	t.Parallel()
	raisesAnAlarm(t, scenario.Replies)
}

func raisesAnAlarm(t *testing.T, lose scenario.Direction) {
	s := parsed(t, `
name: brief-silence
duration: 70s
regions: [{name: north, devices: 200, mw: 0.14}, {name: south, devices: 120, mw: 0.07}]
faults: [{at: 5s, do: cut_region, region: north, for: 22s}]
`)
	wantSilent := func(want ...string) chore {
		return func(o *operator) error {
			capacity, err := o.client.Capacity(o.ctx)
			var silent []string
			for _, w := range capacity.Warnings {
				if w.Code == "region_silent" && w.Severity == api.Critical {
					silent = append(silent, w.Region)
				}
			}
			if err == nil && !slices.Equal(silent, want) {
				err = fmt.Errorf("at %v the silent regions are %q, want %q", time.Since(o.zero), silent, want)
			}
			return err
		}
	}
	play(t, losing(s, lose, 0), crash, at(4*time.Second), wantSilent(), at(25*time.Second), wantSilent("north"), at(35*time.Second), wantSilent()).demandRecovery(t)
}

// The north's whole share is on loan when its cut heals, and a dip begins half a second later. The borrowers' responses
// hold the loan until their loads are back, which is long after the north's 30 s of grace.
func TestARegionIsWholeSoonAfterADipThatBeganAsItsCutHealed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "C7", "the north could deliver only # of", 0.3) {
		return
	}
	o := play(t, parsed(t, `
name: long-dip-as-it-heals
duration: 125s
contract: {lease: 12s, cover_percent: 100}
regions: [{name: north, devices: 200, mw: 0.12}, {name: south, devices: 300, mw: 0.14}]
frequency: {points: [[0s, 50], [40s, 50], [40.5s, 49.6], [70s, 49.6], [70.5s, 50]]}
faults: [{at: 5s, do: cut_region, region: north, for: 34.5s}]`), crash)
	o.demandRecovery(t)
	o.demand(t, o.Counts, "the north could deliver only %v of its share", o.Regions[0].DeliverableMin)
}

// This is slow schedule 9700035, with sound disks. The borrower's loads are still off when a second dip begins, and hold the loan
// through that too. TestSlowSchedules sees the shortfall only when no fault happens to excuse it.
func TestARegionIsWholeSoonAfterTwoDipsThatBeganAsItsCutHealed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "C7", "the north could deliver only # of", 0.4) {
		return
	}
	o := play(t, parsed(t, `
name: two-dips-as-it-heals
seed: 8599634627
duration: 2m51s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [59.31s, 50.0], [1m1.07s, 49.7], [1m49.47s, 49.7], [1m49.87s, 50.0], [1m56.82s, 50.0], [1m57.62s, 49.45], [2m1.75s, 49.45], [2m2.15s, 50.0]]
faults:
  - {at: 36.87s, do: cut_region, region: north, lose: replies, for: 22.62s}
  - {at: 53.32s, do: clock, node: 1, by: -1h0m0s, for: 2.44s}
  - {at: 1m5.67s, do: clock, node: all, by: 72h0m0s, for: 2.93s}
  - {at: 1m11.61s, do: pause, node: "leader:north", for: 550ms}
  - {at: 1m50.87s, do: kill, node: [1, "leader:south"], for: 170ms}
  - {at: 1m51.58s, do: isolate, node: [1, "leader:north"], one_way: true, for: 2.23s}
  - {at: 2m2.93s, do: meddle, for: 150ms}
  - {at: 2m4.06s, do: starve, node: 1, share: 0.9, for: 11.74s}`), crash)
	o.demand(t, o.Counts, "the north could deliver only %v of its share", o.Regions[0].DeliverableMin)
}
