package annals_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"prearm/internal/core/annals"
	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestAShardThatHasLostEntriesIsGivenItsFirstTagsAndItsRemovals(t *testing.T) {
	one, other := checkin.DeviceID(1<<48|1), checkin.DeviceID(1<<48|2)
	orders := []directive.Order{
		{Enroll: roster.Applicants{{ID: one, Name: "one", Rating: 500}, {ID: other, Name: "other", Rating: 500}}, Tags: []string{"private", ""}},
		{Edit: &directive.Edit{Devices: []checkin.DeviceID{one, other}, Remove: true}},
		{Edit: &directive.Edit{Devices: []checkin.DeviceID{other}, Return: true}},
	}
	var a annals.Annals
	for i := range orders {
		orders[i].Place.Number = uint64(i + 1)
		a.Add(annals.Fact{Shard: 1, Order: orders[i]})
	}
	_, page := a.File()
	if strings.Contains(string(page), "private") {
		t.Error("the page has a tag, which could then never be forgotten")
	}
	var given []directive.Order
	replay := annals.Replay{Shard: 1, Facts: 3, Erasable: a.ErasableOf(1), First: func(int64, int64) ([]byte, error) { return page, nil }}
	if err := replay.After(directive.Place{}, func(o directive.Order) error { given = append(given, o); return nil }); err != nil || !reflect.DeepEqual(given, orders) {
		t.Errorf("replayed %+v, %v", given, err)
	}
}

// The fleet group's state has each home's last tags. Homes that are enrolled together with the same ones share them.
func BenchmarkTheTagsOfAMillionHomes(b *testing.B) {
	for _, different := range []int{20, 1_000_000} {
		b.Run(fmt.Sprint(different, " different"), func(b *testing.B) {
			for b.Loop() {
				var a annals.Annals
				for order := range 2000 {
					f := annals.Fact{Shard: shard.ID(1 + order%20), Order: directive.Order{Place: directive.Place{Number: uint64(1 + order/20)}}}
					for i := order * 500; i < (order+1)*500; i++ {
						id := checkin.Place(fmt.Sprint(i), []checkin.ShardID{f.Shard})
						f.Enroll, f.Tags = append(f.Enroll, roster.Applicant{ID: id}), append(f.Tags, fmt.Sprint("group=", i%different))
					}
					a.Add(f)
					a.Unfiled = nil
				}
				state, _ := json.Marshal(a)
				b.ReportMetric(float64(len(state))/1e6, "MB")
			}
		})
	}
}
