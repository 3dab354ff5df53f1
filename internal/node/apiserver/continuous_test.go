package apiserver_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A lineHome is a home that also holds a continuous plan.
type lineHome struct {
	*home
	line    plan.Continuous
	version checkin.Number
	ends    time.Time
}

const lineReach = 4 * unit.Kilowatt

func (w *world) allowFCRN() {
	w.ok(w.authority.Widen(w.ctx, warrant.WideningTo(plan.Envelope{LeastSustain: contract.MaxSustain, Continuous: plan.FCRN}, unit.FromTime(time.Now()))))
}

// lineHomes offer what other homes do for dips, and are rated for their reach besides.
func (w *world) lineHomes(region string, n int) (all []*lineHome) {
	list := withKeys(region, n)
	for i := range list {
		list[i].Rating += lineReach
	}
	for _, h := range w.homesOf(list) {
		h.withheld = lineReach
		all = append(all, &lineHome{home: h})
	}
	return all
}

func (f *lineHome) state() checkin.ContinuousState {
	s := checkin.ContinuousState{Product: plan.FCRN, Reach: lineReach}
	if left := time.Until(f.ends); left >= time.Millisecond {
		s.Offer, s.Version, s.Watts, s.Left = f.line.Reserved(), f.version, f.line.Watts, left
	}
	return s
}

func following(homes ...[]*lineHome) (sum unit.Watts) {
	for _, f := range slices.Concat(homes...) {
		sum += f.state().Watts
	}
	return sum
}

// holdLines has some homes check in every few seconds. The whole fleet must never hold more than a limit.
func (w *world) holdLines(heard, fleet []*lineHome, d time.Duration, limit unit.Watts) {
	w.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * time.Second) {
		for _, f := range heard {
			sent := time.Now()
			reply := w.exchange(f.home, checkin.Request{Continuous: f.state()})
			if reply.Plan.Version != 0 {
				f.plan, f.expires = reply.Plan, sent.Add(reply.Plan.Lease-time.Second)
			}
			if g := reply.Continuous; g.Product != 0 {
				f.line, f.version, f.ends = g.Continuous, reply.Number, sent.Add(g.Lease-plan.Drift(g.Lease))
			}
			if reply.Continuous.Confirm {
				w.exchange(f.home, checkin.Request{AckOnly: true, Continuous: f.state()})
			}
			if held := following(fleet); held > limit {
				w.Fatalf("homes hold %d W, which is over %d W", held, limit)
			}
		}
	}
}

func fcrN(region string, in, lasts time.Duration, watts unit.Watts) api.ContinuousSale {
	from := time.Now().Add(in).Truncate(time.Second).UTC()
	return api.ContinuousSale{From: from, To: from.Add(lasts), Region: region, Product: plan.FCRN, Share: watts}
}

// armsFCRN fails unless each region's homes hold about so much, and the API says no more than they hold.
func (w *world) armsFCRN(homes [][]*lineHome, want ...unit.Watts) {
	w.Helper()
	for i, r := range must(w.Continuous(w.ctx)).Regions {
		if held := following(homes[i]); r.Armed < want[i].Percent(99) || r.Armed > held || held > want[i].Percent(103) || r.Ceiling < held {
			w.Fatalf("homes hold %d W, for %d W, and the region is shown as %+v", held, want[i], r)
		}
	}
}

func TestAContinuousProductIsSoldShownAndCoveredFor(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		north, coast := w.lineHomes("north", 4), w.lineHomes("coast", 2)
		all, both := slices.Concat(north, coast), [][]*lineHome{north, coast}
		sales := []api.ContinuousSale{fcrN("north", 0, time.Hour, 8000), fcrN("coast", 0, time.Hour, 2000)}
		_, err := w.BookContinuous(w.ctx, sales)
		w.refused(err, http.StatusUnprocessableEntity, "prearm envelope widen")
		if c := must(w.Capacity(w.ctx)); c.Continuous != nil {
			w.Errorf("a fleet with no such product shows %+v", c.Continuous)
		}
		w.allowFCRN()
		w.holdLines(all, all, 5*time.Second, 0)

		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		_, err = careful.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("coast", time.Hour, time.Hour, 9000)})
		w.refused(err, http.StatusUnprocessableEntity, "known to reach 0.008 MW")
		if shown := must(careful.PreviewContinuous(w.ctx, sales)); len(shown.Sales) != 2 || len(must(w.Continuous(w.ctx)).Sales) != 0 {
			w.Errorf("a dry run shows %+v, or has booked it", shown.Sales)
		}
		must(careful.BookContinuous(w.ctx, sales))
		warned := func() string {
			warnings := must(w.Capacity(w.ctx)).Warnings
			if i := slices.IndexFunc(warnings, func(w api.Warning) bool { return w.Code == "continuous_short" }); i >= 0 {
				return warnings[i].Severity
			}
			return ""
		}
		if got := warned(); got != api.Notice {
			w.Errorf("a sale that has just begun is warned of as %q", got)
		}
		w.holdLines(all, all, lease, 10_500)
		w.armsFCRN(both, 8000, 2000)
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		if line := `prearm_continuous_sold_watts{product="nordic-fcr-n",region="coast"} 2000`; !strings.Contains(string(metrics), line) || warned() != "" {
			w.Errorf("the metrics lack %s, or there is still a warning", line)
		}
		if got := must(w.Telemetry(w.ctx)).Regions[1].Continuous; got.Sold != 2000 || got.Held != following(coast) || got.Activated != nil {
			w.Errorf("with no meter, the coast's telemetry is %+v", got)
		}

		w.holdLines(north, all, 2*lease, 10_500)
		w.armsFCRN(both, 10_000, 0)
		w.holdLines(all, all, 2*lease, 10_500)
		w.armsFCRN(both, 8000, 2000)

		time.Sleep(lease)
		if got := warned(); got != api.Critical {
			w.Errorf("with every home silent, the warning is %q", got)
		}
	})
}

func TestADeviceIsShownWithItsContinuousPlan(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.lineHomes("north", 2)
		shown := func() *api.ContinuousPlan { return must(w.Device(w.ctx, homes[0].ID)).Continuous }
		w.allowFCRN()
		if got := shown(); got != nil {
			w.Errorf("a home that has offered nothing has %+v", got)
		}
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", 0, time.Hour, 4000)}))
		w.holdLines(homes, homes, lease, 4200)
		got, held := shown(), homes[0].state()
		if got == nil || got.LeaseLeft <= 0 || got.LeaseLeft.Duration() > held.Left {
			w.Fatalf("the home holds %+v, and is shown with %+v", held, got)
		}
		want := api.ContinuousPlan{Product: plan.FCRN, Held: held.Watts, Sent: held.Watts, LeaseLeft: got.LeaseLeft, Armed: held.Watts, Reach: lineReach}
		if held.Watts == 0 || *got != want {
			w.Errorf("the home is shown with %+v, not %+v", got, want)
		}
		time.Sleep(time.Until(homes[0].ends))
		if got := shown(); got != nil && (got.Armed != 0 || got.LeaseLeft != 0) {
			w.Errorf("once its lease has ended, the home is shown with %+v", got)
		}
	})
}

// stopMajorityOf stops three seats of a group, and leaves the first node, and a majority of each other group that is named.
func (w *world) stopMajorityOf(group topology.GroupID, spared ...topology.GroupID) []topology.NodeID {
	layout := w.nodes[1].FleetConfig().Topology
	seats := layout.Seats(group)
	for chosen := range 1 << len(seats) {
		var ids []topology.NodeID
		for i, id := range seats {
			if chosen>>i&1 == 1 && id != 1 {
				ids = append(ids, id)
			}
		}
		stops := func(g topology.GroupID) bool {
			return !slices.ContainsFunc(ids, func(id topology.NodeID) bool { return !layout.Seats(g).Has(id) })
		}
		if len(ids) == 3 && !slices.ContainsFunc(spared, stops) {
			w.stop(ids...)
			time.Sleep(3 * time.Second)
			return ids
		}
	}
	w.Fatalf("no three seats of %v leave %v working", group, spared)
	return nil
}

// oneShardEach also sells enough for dips, beside the largest home, that a shard puts some of it at stake.
func oneShardEach(s *bootstrap.Spec) {
	s.Regions[0].Devices, s.Regions[0].MW, s.Regions[1].MW = 10, 3*share.MW(), 3*share.MW()
}

func TestADeadShardsContinuousShareGoesToOthersAndComesBack(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		north, coast := w.lineHomes("north", 4), w.lineHomes("coast", 4)
		all, both := slices.Concat(north, coast), [][]*lineHome{north, coast}
		w.allowFCRN()
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", 0, time.Hour, 8000), fcrN("coast", 0, time.Hour, 2000)}))
		w.holdLines(all, all, lease, 10_500)
		w.armsFCRN(both, 8000, 2000)

		stopped := w.stopMajorityOf(2, topology.Fleet, 1)
		w.holdLines(north, all, 2*lease, 10_500)
		if w.armsFCRN(both, 10_000, 0); !must(w.Continuous(w.ctx)).Regions[1].Unheard {
			w.Error("the coast is not shown as unheard")
		}
		for _, id := range stopped {
			w.start(id)
		}
		w.awaitHealth()
		w.holdLines(all, all, 2*lease, 10_500)
		w.armsFCRN(both, 8000, 2000)
	}, oneShardEach)
}

func TestAContinuousSaleFallsOnTimeWithoutTheFleetGroup(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		north := w.lineHomes("north", 4)
		w.allowFCRN()
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", 0, 2*lease, 8000), fcrN("north", 2*lease, time.Hour, 3000)}))
		w.holdLines(north, north, lease, 8400)
		w.stopMajorityOf(topology.Fleet, 1)
		w.holdLines(north, north, lease/2, 8400)
		w.armsFCRN([][]*lineHome{north, nil}, 8000, 0)
		w.holdLines(north, north, lease, 8400)
		w.armsFCRN([][]*lineHome{north, nil}, 3000, 0)
	}, oneShardEach)
}

func TestAContinuousSaleIsLoweredOnlyWithItsShards(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		north, coast := w.lineHomes("north", 4), w.lineHomes("coast", 4)
		all := slices.Concat(north, coast)
		w.allowFCRN()
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", 0, time.Hour, 8000), fcrN("coast", 0, time.Hour, 2000)}))
		w.holdLines(all, all, lease, 10_500)

		w.stopMajorityOf(2, topology.Fleet, 1)
		if _, err := w.PreviewContinuous(w.ctx, []api.ContinuousSale{fcrN("coast", 0, time.Hour, 0)}); err == nil || !strings.Contains(err.Error(), "shard 2") {
			w.Errorf("a cancellation that the coast cannot hear is answered with %v", err)
		}
	}, oneShardEach)
}

func TestARunningContinuousSaleIsLoweredWhateverItsBatteriesReach(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		north := w.lineHomes("north", 2)
		w.allowFCRN()
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", 0, time.Hour, 30_000)}))
		w.holdLines(north, north, lease, 31_500)

		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		for _, watts := range []unit.Watts{20_000, 3000} {
			must(careful.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", -time.Hour, 90*time.Minute, watts)}))
		}
		w.holdLines(north, north, lease, 31_500)
		w.armsFCRN([][]*lineHome{north, nil}, 3000, 0)
	})
}

func TestResultsOfBothKindsAreBookedTogetherOrNotAtAll(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		north := w.lineHomes("north", 4)
		w.allowFCRN()
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("north", 0, 2*time.Hour, 8000)}))
		w.holdLines(north, north, lease, 8400)

		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		line := fcrN("north", 0, time.Hour, 20_000)
		both := func() api.Booking {
			return api.Booking{Results: []api.Result{{From: line.From, To: line.To, Region: "north", Share: 1000}}, Continuous: []api.ContinuousSale{line}}
		}
		_, err := careful.BookAll(w.ctx, both())
		w.refused(err, http.StatusUnprocessableEntity, "known to reach 0.016 MW")
		line.Share = 3000
		if must(careful.PreviewAll(w.ctx, both())); must(w.Contract(w.ctx)).Contract.Blocks != nil || must(w.Continuous(w.ctx)).Regions[0].Sold != 8000 {
			w.Error("a refusal or a dry run has booked something")
		}

		status := must(careful.BookAll(w.ctx, both()))
		if len(status.Contract.Blocks) != 1 || w.nodes[1].FleetConfig().Proposal != nil {
			w.Errorf("the contract is %+v", status)
		}
		w.holdLines(north, north, lease, 8400)
		w.armsFCRN([][]*lineHome{north, nil}, 3000, 0)
	})
}
