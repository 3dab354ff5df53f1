package apiserver_test

import (
	"maps"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

func TestAMonthsEnergyOutlastsAnExportDuringABackup(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	if known.Bug(t, "L5201", "the restored cluster has map[  coast:") {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.settledDip(w.armedFleet(), 1)
		must(w.CloseStatement(w.ctx, 1, 1))
		want := addEnergy(map[string]float64{}, must(w.Energy(w.ctx, thisMonth())))
		time.Sleep(90 * time.Second)
		must(w.authority.SetRetention(w.ctx, time.Minute))
		must(w.Enroll(w.ctx, applicants("coast", 5000)[3:], nil)) // so that most of the file follows the fleet group
		file := &pausingFile{after: 300_000, meanwhile: func() {
			_, receipt := w.exportNext()
			must(w.authority.ConfirmExport(w.ctx, receipt))
		}}
		must(w.nodes[1].Backup(w.ctx, api.EarlierBackup{}, file))

		w.restore(file.Bytes())
		if got := addEnergy(map[string]float64{}, must(w.Energy(w.ctx, thisMonth()))); !maps.Equal(got, want) {
			w.Errorf("the month had %v, and the restored cluster has %v", want, got)
		}
	})
}
