package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const pilotShare = 100 * unit.Kilowatt

// pilot founds one region of no stated size, whose shards are full at ten devices.
func pilot(spec *bootstrap.Spec) {
	spec.Regions, spec.ShardSize = []bootstrap.RegionSpec{{Name: "north", MW: pilotShare.MW()}}, 10
}

func (w *world) awaitSplit(shards int) {
	w.Helper()
	w.await("the region has split", func() bool { return len(must(w.Regions(w.ctx))[0].Shards) == shards })
	time.Sleep(time.Second)
}

func TestARegionSplitsAndItsShareFollowsItsHomes(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		first := w.homes("north", 12)
		w.awaitSplit(2)
		homes := w.homes("north", 22)
		for i, h := range homes {
			if want := checkin.ShardID(1 + i/12); h.ID.Shard() != want || i < 12 && h.ID != first[i].ID {
				w.Fatalf("%s has the id %v, want one in shard %d", h.Name, h.ID, want)
			}
		}
		w.live(homes, 4*time.Second)
		for range 20 {
			w.live(homes, 2*time.Second)
			if r := must(w.Capacity(w.ctx)).Fleet; r.Armed < pilotShare.Percent(97) || r.Ceiling > pilotShare.Percent(contract.CeilingPercent) {
				w.Fatalf("%d W are armed, under a ceiling of %d W", r.Armed, r.Ceiling)
			}
		}
		if shards := must(w.Regions(w.ctx))[0].Shards; shards[1].Ordered < pilotShare/5 {
			w.Errorf("the new shard has only %d W", shards[1].Ordered)
		}
		for _, h := range []*home{homes[0], homes[21]} {
			if found := must(w.Devices(w.ctx, client.DeviceFilter{Name: h.Name})).Devices; len(found) != 1 || found[0].ID != h.ID {
				w.Errorf("looking for %s found %v", h.Name, found)
			}
		}
	}, pilot)
}

func TestRacingEnrolmentsGiveANameOneIDThroughSplits(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.bench.Net.SetDelay(20 * time.Millisecond)
		list := applicants("north", 60)
		var ids [2][]checkin.DeviceID
		var racing errgroup.Group
		for caller := range ids {
			racing.Go(func() error {
				for pair := range slices.Chunk(list, 2) {
					credentials, err := w.At(caller).Enroll(w.ctx, pair, nil)
					if err != nil {
						return err
					}
					ids[caller] = append(ids[caller], credentials[0].ID, credentials[1].ID)
				}
				return nil
			})
		}
		w.ok(racing.Wait())
		c := must(w.Capacity(w.ctx))
		if !slices.Equal(ids[0], ids[1]) || c.Fleet.Devices.Enrolled != len(list) || len(c.Shards) < 4 {
			w.Errorf("%d shards have %d devices, with the ids\n%v\n%v", len(c.Shards), c.Fleet.Devices.Enrolled, ids[0], ids[1])
		}
	}, pilot)
}

func TestAFullRegionEnrolsWhileANodeIsDownAndSplitsOnceItIsBack(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(5)
		w.homes("north", 12)
		if last := w.homes("north", 24)[23]; last.ID.Shard() != 1 {
			w.Errorf("%v is in a shard that only four nodes can hold", last.ID)
		}
		w.start(5)
		w.awaitSplit(2)
	}, pilot)
}

func TestARegionIsAddedWhileANodeIsDown(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.stop(6)
		_, err := w.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill"}})
		w.refused(err, 403, "authority")
		_, err = w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill", "no good"}})
		w.refused(err, 422, "region name")
		for range 2 {
			if regions := must(w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill"}})); len(regions) != 2 || len(regions[1].Shards) != 1 {
				w.Fatalf("the regions are %+v", regions)
			}
		}
		homes, sold := w.homes("hill", 2), must(w.Contract(w.ctx)).Contract
		sold.Shares["hill"] = share
		must(w.SetContract(w.ctx, sold))
		w.live(homes, 6*time.Second)
		if hill := must(w.Capacity(w.ctx)).Regions[1]; hill.Armed < share {
			w.Errorf("the new region has %d W armed", hill.Armed)
		}
	}, pilot)
}

// A fresh cluster stands for one that was restored from before its regions had split.
func TestDevicesKeepIDsThatNameAForgottenShard(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		in := api.Applications{Devices: applicants("north", 1)}
		held := checkin.Place(in.Devices[0].Name, []checkin.ShardID{4})
		in.HeldIDs = map[string]checkin.DeviceID{in.Devices[0].Name: held}
		_, err := w.EnrollAgain(w.ctx, in, nil)
		w.refused(err, 403, "--authority")
		if got := must(w.authority.EnrollAgain(w.ctx, in, nil))[0].ID; got != held {
			w.Errorf("it holds %v, and was given %v", held, got)
		}
		if groups := must(w.Cluster(w.ctx)).Groups; len(groups) != 3 || groups[2].ID != 4 {
			w.Errorf("the groups in use are %+v", groups)
		}
	}, pilot)
}

func TestTheProfileAndANameGiveAnID(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		for _, c := range must(w.Enroll(w.ctx, applicants("coast", 3), nil)) {
			if shards := w.profile.Anchor.Shards["coast"]; len(shards) == 0 || c.ID != checkin.Place(c.Name, shards) {
				w.Errorf("%s has the id %v, and the profile lists the shards %v", c.Name, c.ID, shards)
			}
		}
	})
}
