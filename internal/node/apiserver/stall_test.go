package apiserver_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// whileTheCoastStalls asks each question at once, through a sound node, as the coast's shard falls silent for a while.
func (w *world) whileTheCoastStalls(d time.Duration, questions ...func(*client.Client)) {
	majority, outsider := w.coastsMajority()
	leader := topology.NodeID(*must(w.Cluster(w.ctx)).Groups[3].Leader)
	for _, id := range append(majority, leader) {
		w.bench.Net.Pause(id)
	}
	var asking sync.WaitGroup
	for _, ask := range questions {
		asking.Go(func() { ask(w.At(outsider - 1)) })
	}
	time.Sleep(d)
	w.bench.Net.Heal()
	asking.Wait()
	w.awaitHealth()
}

// withMoversOnTheCoast enrols six homes in the north, and moves the last three.
func (w *world) withMoversOnTheCoast() []*home {
	homes := w.homes("north", 6)
	w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{homes[3].ID, homes[4].ID, homes[5].ID}, "coast"))
	w.await("the homes have arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
	return homes
}

func namesOf(devices []api.Device) string {
	var names []string
	for i := range devices {
		names = append(names, devices[i].Name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

// Promise 6. A shard that is late is never taken to have said anything.
func TestAListIsRightOrFailsHoweverLongAShardStalls(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		homes := w.withMoversOnTheCoast()
		w.ok(w.Tag(w.ctx, []checkin.DeviceID{homes[1].ID, homes[4].ID}, []string{"pilot"}))
		w.ok(w.Suspend(w.ctx, homes[5].ID))
		w.ok(w.RemoveCustomer(w.ctx, homes[2].Name))
		asks := func(want string, list func(*client.Client) ([]api.Device, error)) func(*client.Client) {
			return func(c *client.Client) {
				if devices, err := list(c); isFinal(err) || err == nil && namesOf(devices) != want {
					w.Errorf("got %q and %v, want %q or a 503", namesOf(devices), err, want)
				}
			}
		}
		lists := func(want string, filter client.DeviceFilter) func(*client.Client) {
			return asks(want, func(c *client.Client) ([]api.Device, error) {
				page, err := c.Devices(w.ctx, filter)
				return page.Devices, err
			})
		}
		shows := func(name string) func(*client.Client) {
			return asks(name, func(c *client.Client) ([]api.Device, error) {
				customer, err := c.Customer(w.ctx, name)
				return customer.Devices, err
			})
		}
		for stall := time.Second; stall <= 7*time.Second; stall += 1500 * time.Millisecond {
			w.whileTheCoastStalls(stall,
				lists("north-0 north-1 north-2 north-3 north-4 north-5", client.DeviceFilter{}),
				lists("north-3 north-4 north-5", client.DeviceFilter{Region: "coast"}),
				lists("north-0 north-1 north-2", client.DeviceFilter{Region: "north"}),
				lists("north-1 north-4", client.DeviceFilter{Search: "pilot"}),
				lists("north-2", client.DeviceFilter{State: "removed"}),
				lists("north-4", client.DeviceFilter{Name: "north-4"}),
				lists("", client.DeviceFilter{EnrolledSince: time.Now()}),
				shows("north-0"), shows("north-3"),
				asks("north-5", func(c *client.Client) ([]api.Device, error) { return c.Suspects(w.ctx) }),
			)
		}
	})
}

func TestAMoveIsNeverReadAsNotMade(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.bench.Net.SetDelay(10 * time.Millisecond)
		for _, h := range w.homes("north", 4) {
			w.ok(w.MoveCustomer(w.ctx, h.Name, "coast"))
			var polling sync.WaitGroup
			for i := range 5 {
				polling.Go(func() {
					d := api.Device{MovingTo: "coast"}
					for d.MovingTo != "" {
						d = must(w.At(i).Customer(w.ctx, h.Name)).Devices[0]
					}
					if d.Region != "coast" {
						w.Errorf("%s is in %s, and moving nowhere", d.Name, d.Region)
					}
				})
				time.Sleep(7 * time.Millisecond)
			}
			polling.Wait()
		}
	})
}
