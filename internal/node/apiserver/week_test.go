package apiserver_test

import (
	"reflect"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/unit"
)

func quarterHours(from time.Time, days int) (results []api.Result) {
	for i := range days * 96 {
		at := from.Add(time.Duration(i) * 15 * time.Minute)
		for _, region := range []string{"north", "coast"} {
			results = append(results, api.Result{From: at, To: at.Add(15 * time.Minute), Region: region, Share: unit.Watts(1000 + i), Price: "12.5 EUR"})
		}
	}
	return results
}

func TestAWeekOfQuarterHoursIsPreviewedAndBookedAtOnce(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		today := time.Now().UTC().Truncate(day)
		must(w.Book(w.ctx, quarterHours(today, 1)))
		week, before, changes := quarterHours(today.Add(day), 7), must(w.Contract(w.ctx)), w.audited("set the contract")

		previewed := must(w.PreviewBooking(w.ctx, week))
		if !reflect.DeepEqual(must(w.Contract(w.ctx)).Contract, before.Contract) || w.audited("set the contract") != changes {
			w.Error("the dry run has changed something")
		}
		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		_, err := careful.PreviewBooking(w.ctx, week)
		w.refused(err, 422, "is known to offer 0.000 MW")
		_, err = w.PreviewBooking(w.ctx, quarterHours(today.Add(day), 9))
		w.refused(err, 422, "too many")

		booked := must(w.Book(w.ctx, week))
		if len(booked.Contract.Blocks) != len(before.Contract.Blocks)+7*96 || !reflect.DeepEqual(booked.Contract.Blocks, previewed.Contract.Blocks) {
			w.Errorf("%d blocks were previewed, and %d are booked, or others", len(previewed.Contract.Blocks), len(booked.Contract.Blocks))
		}
		w.skipTo(today.Add(2*day + 5*time.Minute))
		w.await("the second day's first share is due", func() bool { return w.soldInAll() == 2*(1000+96) })
	})
}
