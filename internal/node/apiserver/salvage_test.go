package apiserver_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/protocol/checkin"
)

func TestAForgottenShardsDevicesAndReportsCanBeRead(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		after := *w.nodes[1].FleetConfig()
		after.Losses, after.Epoch = map[topology.GroupID]uint64{topology.Fleet: 1}, after.Epoch+1
		must(w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill"}}))
		time.Sleep(5 * time.Second)
		const saved = 14 // some before a snapshot, and some after it
		h := w.homes("hill", 1)[0]
		for n := range checkin.ReportNumber(saved) {
			w.checkIn(h, checkin.Report{Number: n + 1, Duration: time.Millisecond})
			time.Sleep(2 * time.Second)
		}
		w.live([]*home{h}, time.Second)
		if seat := must(w.Cluster(w.ctx)).Groups[h.ID.Shard()].Seats[0]; seat.Applied < 100 {
			w.Fatalf("the log is too short for a snapshot: %+v", seat)
		}
		w.stop(1, 2, 3, 4, 5)
		data := nodedir.DataPath(folder, "n1")
		w.ok(nodedir.At(w.bench.Disk, data).SaveFleetConfig(&after))
		w.start(1)
		time.Sleep(time.Second)

		var devices, reports strings.Builder
		w.ok(bootstrap.EachSalvage(w.bench.Disk, data, func(_ string, s bootstrap.Salvage) error {
			return errors.Join(s.WriteDevices(&devices), s.WriteReports(&reports))
		}))
		if !strings.Contains(devices.String(), h.ID.String()+","+h.Name+",battery,") || strings.Count(reports.String(), h.ID.String()) != saved {
			w.Errorf("after %d reports, the files are\n%s\n%s", saved, &devices, &reports)
		}
	})
}
