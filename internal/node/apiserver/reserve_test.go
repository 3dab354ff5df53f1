package apiserver_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/shard"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

func (w *world) armedFleet() []*home {
	w.Helper()
	w.ok(w.authority.TrustClock(w.ctx, api.TrustWall)) // there is no live meter, unless a test calls meterLive
	homes := slices.Concat(w.homes("north", 6), w.homes("coast", 3))
	w.await("the fleet is armed", func() bool {
		w.live(homes, time.Second)
		c := must(w.Capacity(w.ctx))
		unnamed := func(w api.Warning) bool { return w.Code == "agents_unknown" } // these homes name no program
		return len(slices.DeleteFunc(c.Warnings, unnamed)) == 0 && c.Fleet.Armed >= 2*share
	})
	return homes
}

func TestWithoutAQuorumNothingIsReportedAsArmed(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.armedFleet()
		w.ok(w.Ready(w.ctx))
		armed := must(w.Capacity(w.ctx)).Fleet.Armed
		stopped := time.Now()
		w.stop(3, 4, 5)

		// The survivors may still think that they lead, and the leases are still valid.
		for range 20 {
			began := time.Now()
			c := must(w.Capacity(w.ctx))
			if f := c.Fleet; f.Armed != 0 || f.Unknown != 3 || f.LastKnown.Armed != armed || f.Shortfall != 2*share || time.Since(began) > time.Second {
				w.Fatalf("after %v the fleet is %+v", time.Since(began), f)
			}
		}
		c, truth := must(w.Capacity(w.ctx)), time.Since(stopped)
		cluster := must(w.Cluster(w.ctx))
		if age := c.Regions[0].LastKnown.Age; (age.Duration() - truth).Abs() > time.Second {
			w.Errorf("figures that are %v old are said to be %v s old", truth, age)
		}
		want := []string{"contract_short", "region_unheard north", "region_unheard coast", "no_leader", "node_unreachable", "node_unreachable", "node_unreachable"}
		if got := codes(slices.Concat(c.Warnings, cluster.Warnings)); !slices.Equal(got, want) || cluster.CanLose >= 0 {
			w.Errorf("warnings = %q, and can lose %d", got, cluster.CanLose)
		}
		seats := cluster.Groups[1].Seats
		if own := seats[slices.IndexFunc(seats, func(s api.Seat) bool { return s.Node == 1 })]; !slices.Equal(own.WaitingFor, []int{3, 4, 5}) {
			w.Errorf("the seat is %+v", own)
		}
		w.refused(w.At(0).Ready(w.ctx), 503, "")
		_, err := w.At(0).Events(w.ctx)
		w.refused(err, 503, "the fleet group did not answer")

		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		if !bytes.Contains(metrics, []byte(`prearm_region_floor_watts{region="north"} 0`)) || bytes.Contains(metrics, []byte("prearm_region_ceiling_watts")) {
			w.Errorf("the metrics take unknown for known:\n%s", metrics)
		}
	})
}

func TestMetricsKeepToTheConventions(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.armedFleet()
		w.ok(w.PostMeter(w.ctx, []api.Sample{{Time: time.Now(), Hz: 49.98}}))
		time.Sleep(time.Second)
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		for _, problem := range must(promlint.New(bytes.NewReader(metrics)).Lint()) {
			w.Errorf("%s: %s", problem.Metric, problem.Text)
		}
		for _, want := range []string{
			`prearm_region_leased_devices{region="coast"} 3`, `prearm_region_overdue_watts{region="coast"} 0`, `prearm_region_share_watts{region="north"} 10000`,
			"prearm_gateway_reminders_total 0",
			"prearm_cluster_spare_nodes 2", `prearm_group_caught_up_seats{group="fleet"} 5`, "prearm_frequency_hertz 49.98",
		} {
			if !bytes.Contains(metrics, []byte(want+"\n")) {
				w.Errorf("the metrics lack %s", want)
			}
		}
	})
}

// The coast gives up more than the north gains, so that the slack under its ceiling leaves no room to grow early.
func TestAShareGrowsOnlyAfterTheOtherHasShrunk(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		contract := must(w.Contract(w.ctx)).Contract
		contract.Shares = map[string]unit.Watts{"north": 14_000, "coast": 5500}
		must(w.SetContract(w.ctx, contract))
		w.live(homes[:6], 10*time.Second) // the coast's homes keep their old plans
		c := must(w.Capacity(w.ctx))
		if north := c.Regions[0]; c.Change == nil || !slices.Equal(c.Change.Waiting, []shard.ID{3}) || north.Share != 14_000 || north.Ordered != share || north.Ceiling > share.Percent(105) {
			w.Fatalf("while the coast has not shrunk: %+v, and north is %+v", c.Change, north)
		}

		// The change must not depend on the leader that began it.
		leader := topology.NodeID(*must(w.Cluster(w.ctx)).Groups[0].Leader)
		w.stop(leader)
		w.start(leader)
		w.awaitHealth()

		w.await("north has its new share", func() bool {
			var inForce unit.Watts
			for _, h := range homes {
				w.checkIn(h)
				inForce += h.plan.Curve.Watts
			}
			if inForce > (2 * share).Percent(105) {
				w.Fatalf("plans of %d W are in force", inForce)
			}
			time.Sleep(2 * time.Second)
			c := must(w.Capacity(w.ctx))
			return c.Change == nil && c.Regions[0].Armed >= 14_000 && c.Regions[1].ShareLimit == 5500
		})
	})
}

func TestABlockStartsAndEndsByItself(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		contract, from := must(w.Contract(w.ctx)).Contract, time.Now().Add(5*time.Second)
		contract.Blocks = []api.Block{{From: from, To: from.Add(lease), Shares: map[string]unit.Watts{"coast": 15_000}}}
		must(w.SetContract(w.ctx, contract))
		for _, step := range []struct {
			after time.Duration
			want  unit.Watts
		}{{-time.Second, share}, {2 * time.Second, 15_000}, {lease + time.Second, share}} {
			time.Sleep(time.Until(from.Add(step.after)))
			if got := must(w.At(3).Contract(w.ctx)).Ordered.Shares["coast"]; got != step.want {
				w.Errorf("%v into the block the coast is ordered %d W, want %d", step.after, got, step.want)
			}
		}
	})
}

func TestAvailabilityIsNeverMoreThanTheFloorWas(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		began := time.Now()
		homes := w.armedFleet()
		armed := time.Now()
		w.live(homes, 20*time.Second)
		silent := time.Now()
		time.Sleep(lease + 20*time.Second)

		halfHours := must(w.Availability(w.ctx, began, time.Now()))
		over := func(watts unit.Watts, d time.Duration) unit.Watts {
			return watts * unit.Watts(d.Milliseconds()) / unit.Watts(availability.Period.Milliseconds())
		}
		least, most := over(2*share, silent.Sub(armed)+lease-6*time.Second), over((2*share).Percent(105), silent.Sub(began)+lease)
		if h := halfHours[0]; len(halfHours) != 1 || h.Mean < least || h.Mean > most || h.Lowest != 0 {
			w.Errorf("availability = %+v, want a mean of %d to %d W", halfHours, least, most)
		}
	})
}

func TestEnrolmentIsRepeatableAndAllOrNothing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		first := must(w.Enroll(w.ctx, applicants("north", 150), nil))
		if diff := cmp.Diff(first, must(w.At(2).Enroll(w.ctx, applicants("north", 150), nil))); diff != "" {
			w.Errorf("enrolling again gave other credentials:\n%s", diff)
		}
		enroll := func(spoil func([]api.Applicant)) error {
			list := slices.Concat(applicants("coast", 5), applicants("north", 200))
			spoil(list)
			_, err := w.Enroll(w.ctx, list, nil)
			return err
		}
		w.refused(enroll(func(a []api.Applicant) { a[7].Rating++ }), 409, `devices[7]: "north-2" is already a battery`)
		w.refused(enroll(func(a []api.Applicant) { a[3].Region = "moon" }), 422, `devices[3]: unknown region "moon"`)
		w.refused(enroll(func(a []api.Applicant) { a[4].Name = "=1+1" }), 422, `devices[4]: name "=1+1"`)
		w.refused(enroll(func(a []api.Applicant) { a[4] = a[0] }), 422, "devices[4]: \"coast-0\" is listed twice")
		if resp, body := w.request(http.MethodPost, "/v1/devices", w.profile.Token, []byte(`{"devices":[{"name":"a","region":"coast","rating_w":1}]}`)); resp.StatusCode != http.StatusUnprocessableEntity || !strings.Contains(string(body), "kind") {
			w.Errorf("a device of no kind got %s", body)
		}

		names := map[string]bool{}
		for filter := (client.DeviceFilter{}); ; {
			page := must(w.Devices(w.ctx, filter))
			for _, d := range page.Devices {
				names[d.Name] = true
			}
			filter.After = page.Next
			if page.Next == "" {
				break
			}
		}
		if len(names) != 150 {
			w.Errorf("the roster has %d devices, want 150", len(names))
		}
		found := must(w.Devices(w.ctx, client.DeviceFilter{Name: "north-9"})).Devices
		if len(found) != 1 || found[0].ID != first[9].ID || must(w.Device(w.ctx, first[9].ID)).State != "new" {
			w.Errorf("north-9 is %+v", found)
		}
		_, err := w.Device(w.ctx, first[9].ID+1)
		w.refused(err, 404, "no such device")
	})
}

func TestABackupWaitsForAnElection(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader := *must(w.Cluster(w.ctx)).Groups[1].Leader
		w.stop(topology.NodeID(leader))
		w.ok(w.At(leader%5).Backup(w.ctx, io.Discard))
	})
}
