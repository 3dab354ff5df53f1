// History founds a scenario's cluster and gives it a past, through its gateways
// and its API: every device reports each of many events. Then it times a node's
// restart and a statement's export, and leaves the folders for a storm.
//
// The nodes must be built with ../variants/history.patch.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node"
	"prearm/internal/sim/home"
	"prearm/internal/sim/host"
	"prearm/internal/sim/observe"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
)

const (
	// The events are spread over most of a year.
	apart = 29 * time.Hour
	dip   = 30 * time.Second
	// settleOneIn events gets a statement. One adds about a kilobyte to the
	// books, and takes seconds to make.
	settleOneIn = 10
)

var (
	program = flag.String("prearm", "", "the patched binary")
	dir     = flag.String("dir", "", "an empty folder")
	events  = flag.Int("events", 300, "how many events")
	scale   = flag.Float64("scale", 1, "as for sim run")
	seed    = flag.Uint64("seed", 1, "as for sim run, which must be given the same")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	flag.Parse()
	ctx, s := context.Background(), must(scenario.Load(flag.Arg(0))).Scaled(*scale)
	s.Seed = *seed
	cores := [][]int{{0, 1, 2, 3}, {4, 5, 6, 7}, {8, 9, 10, 11}, {12, 13, 14, 15}, {16, 17, 18, 19}}
	cluster := must(rig.New(rig.Config{Scenario: s, Program: *program, Dir: *dir + "/cluster", Logs: *dir, Cores: cores}))
	c := must(client.New(cluster.Empowered))
	observer := observe.New(s, c, io.Discard)
	must(0, cluster.Start(ctx, observer.AwaitCluster))

	must(0, c.TrustClock(ctx, api.TrustWall))
	began := time.Now()
	var crossings []time.Time
	for i := range *events {
		crossings = append(crossings, began.Add(-time.Duration(*events-i)*apart).Truncate(time.Second))
		must(0, c.PostMeter(ctx, trace(crossings[i])))
	}
	report(must(c.Enroll(ctx, applicants(s), nil)), crossings, must(node.ReadSecrets(vfs.Default, cluster.Nodes[0].Data()))[0])
	var settling sync.WaitGroup
	for n := range cluster.Nodes {
		settling.Go(func() {
			for event := 1 + n*settleOneIn; event <= *events; event += len(cluster.Nodes) * settleOneIn {
				if got := must(c.At(n).Settle(ctx, uint64(event))).Totals; got.Activations != s.Devices() {
					log.Fatalf("event %d has %d activations, and not %d", event, got.Activations, s.Devices())
				}
			}
		})
	}
	settling.Wait()
	fmt.Printf("%d reports saved in %.0f s\n", len(crossings)*s.Devices(), time.Since(began).Seconds())

	for i, n := range cluster.Nodes[:3] {
		n.Kill()
		time.Sleep(time.Second)
		restart := timed(func() {
			must(0, n.Start())
			// Its own account, which only a running node can give, of all the seats.
			must(0, observe.New(s, c.At(i), io.Discard).AwaitCluster(ctx, time.Minute))
		})
		event := uint64(1 + i*((*events-1)/settleOneIn/2)*settleOneIn)
		export := timed(func() { must(0, c.At(i).Export(ctx, event, 1, client.RecordsCSV, io.Discard)) })
		fmt.Printf("restart %.1f s, export of event %d %.1f s\n", restart, event, export)
	}
	must(0, cluster.Close())
}

func timed(f func()) float64 {
	began := time.Now()
	f()
	return time.Since(began).Seconds()
}

// trace is a minute on either side of a dip, at 20 Hz.
func trace(crossing time.Time) (samples []api.Sample) {
	for at := -time.Minute; at < dip+time.Minute; at += 50 * time.Millisecond {
		hz := 50 + float64(at/time.Millisecond%7)/1000
		if 0 <= at && at < dip {
			hz -= 0.4
		}
		samples = append(samples, api.Sample{Time: crossing.Add(at).UTC(), Hz: hz})
	}
	return samples
}

// applicants are the very devices that sim run will enrol.
func applicants(s *scenario.Scenario) (all []api.Applicant) {
	for _, region := range s.Regions {
		for n := range region.Devices {
			seed := mix(mix(s.Seed, 0), uint64(len(all)))
			h := home.New(s.Fleet, seed, 0)
			all = append(all, api.Applicant{Name: host.Name(region.Name, n), Region: region.Name, Kind: h.Kind, Rating: h.Rating, PublicKey: host.Key(seed).Public()})
		}
	}
	return all
}

// mix is the host's way to a device's seed.
func mix(seed, n uint64) uint64 {
	x := seed + (n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
