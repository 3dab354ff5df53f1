package apiserver_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// addEnergy adds a file's joules to each device's, by its id, name and region.
func addEnergy(sums map[string]float64, file io.ReadCloser) map[string]float64 {
	defer file.Close()
	rows := must(csv.NewReader(file).ReadAll())
	for _, row := range rows[1:] {
		cell := func(name string) string { return row[slices.Index(rows[0], name)] }
		if joules, _ := strconv.ParseFloat(cell("energy_j"), 64); joules != 0 {
			sums[cell("device")+" "+cell("name")+" "+cell("region")] += joules
		}
	}
	return sums
}

func TestAMonthsEnergyIsThatOfItsLatestRevisionsRecords(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes, want := w.armedFleet(), map[string]float64{}
		for event := uint64(1); event <= 2; event++ {
			crossing := w.dip()
			for i, h := range homes {
				if w.checkIn(h, h.report(checkin.ReportNumber(event), crossing)); i == len(homes)/2 {
					must(w.Settle(w.ctx, event))
				}
			}
			path := fmt.Sprintf("/v1/events/%d/statements/%d/records.csv", event, must(w.Settle(w.ctx, event)).Revision)
			addEnergy(want, must(w.Open(w.ctx, http.MethodGet, path)))
			w.live(homes, lease)
		}
		check := func(when string) {
			if got := addEnergy(map[string]float64{}, must(w.At(4).Energy(w.ctx, time.Now().Format("2006-01")))); len(got) == 0 || !maps.Equal(got, want) {
				w.Errorf("%s, the month has %v, and its statements %v", when, got, want)
			}
		}
		check("at first")
		w.stop(1, 2)
		time.Sleep(10 * time.Second)
		check("without two nodes")
		for n := 1; n <= 5; n++ {
			w.ok(w.bench.Disk.RemoveAll(fmt.Sprintf("%s/n%d/data/%s", folder, n, nodedir.EarningsDir)))
		}
		check("without any node's earnings")
	})
}

func TestARestoredClusterRegainsItsEarningsUnasked(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		must(w.Settle(w.ctx, 1))
		files := func() (names []string) {
			for n := 1; n <= 5; n++ {
				own, _ := w.bench.Disk.List(fmt.Sprintf("%s/n%d/data/%s/%s", folder, n, nodedir.EarningsDir, crossing.UTC().Format(time.DateOnly)))
				names = append(names, own...)
			}
			return slices.Sorted(slices.Values(names))
		}
		want := files()
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.restore(backup.Bytes())
		if len(want) == 0 || len(files()) > 0 {
			w.Fatalf("the nodes had %v, and have %v after the restore", want, files())
		}
		if time.Sleep(70 * time.Second); !slices.Equal(files(), want) {
			w.Errorf("the nodes have %v, and had %v", files(), want)
		}
	})
}

func TestAMonthsEnergyOutlastsAnExport(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.settledDip(homes, 1)
		must(w.CloseStatement(w.ctx, 1, 1))
		want := addEnergy(map[string]float64{}, must(w.Energy(w.ctx, thisMonth())))
		time.Sleep(3 * time.Minute)
		w.dip()
		must(w.authority.SetRetention(w.ctx, 90*time.Second))
		_, receipt := w.exportNext()
		must(w.authority.ConfirmExport(w.ctx, receipt))
		for n := 1; n <= 5; n++ {
			w.ok(w.bench.Disk.RemoveAll(fmt.Sprintf("%s/n%d/data/%s", folder, n, nodedir.EarningsDir)))
		}
		var text []byte
		file, err := w.Energy(w.ctx, thisMonth())
		if err == nil {
			defer file.Close()
			text, err = io.ReadAll(file)
		}
		if err != nil {
			w.Fatalf("the month's energy cannot be read: %v", err)
		}
		if got := addEnergy(map[string]float64{}, io.NopCloser(bytes.NewReader(text))); !maps.Equal(got, want) {
			w.Errorf("the month had %v, and has %v", want, got)
		}
	})
}
