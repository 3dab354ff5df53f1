package apiserver_test

import (
	"maps"
	"testing"
	"time"
)

func TestACoverIsSetForOneRegionAtATime(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := must(w.Contract(w.ctx)).Contract
		c.BasedOn = "" // it is set again and again
		set := func(covers map[string]int) (map[string]int, error) {
			c.Covers = covers
			status, err := w.SetContract(w.ctx, c)
			return status.Contract.Covers, err
		}
		must(set(map[string]int{"north": 100}))
		want := map[string]int{"north": 100, "coast": 0}
		if got := must(set(map[string]int{"coast": 0})); !maps.Equal(got, want) {
			w.Errorf("the covers are %v, want %v", got, want)
		}

		_, err := set(map[string]int{"north": 1001})
		w.refused(err, 422, "use 0 to 1000")
		_, err = set(map[string]int{"nowhere": 50})
		w.refused(err, 422, "unknown region")

		time.Sleep(5 * time.Second) // for the change to reach the shards
		for _, r := range must(w.Capacity(w.ctx)).Regions {
			if limit := r.Share.Percent(want[r.Name]); r.BorrowLimit != limit {
				w.Errorf("%s may borrow %d W, want %d W", r.Name, r.BorrowLimit, limit)
			}
		}
	})
}
