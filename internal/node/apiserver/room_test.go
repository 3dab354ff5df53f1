package apiserver_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// A smallDisk says that it has so many bytes left.
type smallDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load()}, nil
}

// severityOf returns that of one of the cluster's warnings, or "" if it is not given.
func (w *world) severityOf(code string) string {
	all := must(w.Cluster(w.ctx)).Warnings
	if i := slices.IndexFunc(all, func(x api.Warning) bool { return x.Code == code }); i >= 0 {
		return all[i].Severity
	}
	return ""
}

func TestEnrolmentStopsBeforeTheDisksFill(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		disk := &smallDisk{FS: w.bench.Disk}
		disk.free.Store(6e9)
		w.stop(1, 2, 3, 4, 5)
		w.bench.View = disk
		for id := range topology.NodeID(5) {
			w.start(id + 1)
		}
		w.awaitHealth()
		must(w.Enroll(w.ctx, applicants("north", 10), nil))
		if got := w.severityOf("disk_low"); got != "" {
			w.Errorf("with room, the disks are %s", got)
		}

		disk.free.Store(2e9)
		if got := w.severityOf("disk_low"); got != api.Notice {
			w.Errorf("with less room than Prometheus asks for, the disks are %q", got)
		}

		disk.free.Store(540e6)
		_, err := w.Enroll(w.ctx, applicants("north", 1000), nil)
		w.refused(err, http.StatusConflict, "540 MB of disk left")
		if got, n := w.severityOf("disk_low"), must(w.Capacity(w.ctx)).Fleet.Devices.Enrolled; got != api.Degraded || n != 10 {
			w.Errorf("the warning is %q, and %d devices are enrolled", got, n)
		}
		disk.free.Store(8e6)
		must(w.Enroll(w.ctx, applicants("north", 10), nil)) // credentials can still be fetched again

		disk.free.Store(2e9)
		must(w.Enroll(w.ctx, applicants("north", 1000), nil))
	})
}

func TestTheExpectedStormFollowsTheDevicesEnrolled(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 7, func(w *world) {
		for _, devices := range []int{0, 700, 7000} { // the fleet was founded for 60,010
			if devices > 0 {
				must(w.Enroll(w.ctx, applicants("coast", devices), nil))
			}
			time.Sleep(3 * time.Second)
			for node := range 7 {
				// A home costs its node 2 to 52 µs, by the machine, and the coast's shard has five gateways.
				got := must(w.At(node).Cluster(w.ctx)).ExpectedStorm
				if least, most := api.Seconds(devices)*0.4e-6, api.Seconds(devices)*14e-6; got < least || got > most {
					w.Errorf("with %d devices, node %d expects %v s, want %v to %v", devices, node, got, least, most)
				}
			}
		}
	})
}
