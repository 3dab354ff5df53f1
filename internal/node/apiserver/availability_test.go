package apiserver_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/api"
	"prearm/internal/core/availability"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// halfHour returns the availability of the half hour that holds a time.
func (w *world) halfHour(at time.Time) api.HalfHour { return must(w.Availability(w.ctx, at, at))[0] }

func TestAvailabilityFallsOnlyInARevisionThatSaysWhy(t *testing.T) {
	for cause, correct := range map[string]func(w *world, h *home, from time.Time) error{
		"disowning": func(w *world, h *home, _ time.Time) error { return w.authority.Disown(w.ctx, h.ID) },
		"product": func(w *world, _ *home, from time.Time) error {
			return w.authority.DeclareSale(w.ctx, api.Declaration{From: from, To: time.Now(), Product: contract.Static, Share: 2 * share, Sustain: 900, Reason: "it was static"})
		},
		"clock": func(w *world, _ *home, from time.Time) error {
			return w.authority.LinkClock(w.ctx, api.ClockLink{From: from.Add(-time.Minute), To: time.Now(), Ahead: -3600, Reason: "it was slow"})
		},
	} {
		t.Run(cause, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				sold := must(w.Contract(w.ctx)).Contract
				sold.Product = contract.Droop
				must(w.SetContract(w.ctx, sold))
				from, homes := time.Now(), w.armedFleet()
				w.live(homes, lease)
				early := w.halfHour(from)
				w.live(homes, lease)
				first := w.halfHour(from)
				if first.Mean <= early.Mean || first.Revision != 1 || first.Cause != "" || first.Earlier != nil {
					w.Fatalf("with no correction, availability went from %+v to %+v", early, first)
				}

				w.ok(correct(w, homes[0], from))
				second := w.halfHour(from)
				if second.Mean >= first.Mean || second.Revision != 2 || second.Cause != cause || time.Since(second.Revised).Abs() > time.Second ||
					!cmp.Equal(second.Earlier, []api.ArmedRevision{{Revision: 1, Mean: first.Mean}}) {
					w.Fatalf("availability went from %+v to %+v", first, second)
				}

				w.restartAfter(time.Second, 0)
				if got := w.halfHour(from); got.Mean < second.Mean || got.Revision != 2 || !cmp.Equal(got.Earlier, second.Earlier) {
					w.Errorf("over a restart of every node, availability went from %+v to %+v", second, got)
				}
			})
		})
	}
}

func TestAHalfHourIsRecordedThoughNobodyAsks(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		from, homes := time.Now(), w.armedFleet()
		w.live(homes, lease)
		w.skipTo(from.Add(availability.Period))
		time.Sleep(70 * time.Second)
		w.ok(w.authority.Disown(w.ctx, homes[0].ID))
		if h := w.halfHour(from); h.Revision != 2 || h.Disowned == 0 || h.Earlier[0].Mean != h.Mean+h.Disowned {
			w.Errorf("the first answer, after a disowning, is %+v", h)
		}
	})
}

// Each node is asked over and over, while droop turns to static.
func TestAvailabilityNeverFallsForReadersAtEveryNode(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		sold := must(w.Contract(w.ctx)).Contract
		sold.Product = contract.Droop
		must(w.SetContract(w.ctx, sold))
		from, homes := time.Now(), w.armedFleet()
		w.live(homes, lease)
		var readers sync.WaitGroup
		for node := range 5 {
			readers.Go(func() {
				var last api.HalfHour
				for range 10 {
					got, err := w.At(node).Availability(w.ctx, from, from.Add(day))
					if err != nil || got[0].Mean < last.Mean || got[0].Revision != 1 {
						w.Errorf("after %+v came %+v, with the error %v", last, got[:min(len(got), 1)], err)
						return
					}
					last = got[0]
					time.Sleep(300 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		sold = must(w.Contract(w.ctx)).Contract
		sold.Product = contract.Static
		must(w.SetContract(w.ctx, sold))
		readers.Wait()
		if year := must(w.Availability(w.ctx, from, from.Add(366*day))); len(year) != 366*48+1 || year[0].Revision != 1 {
			w.Errorf("a year has %d half hours, and begins with %+v", len(year), year[0])
		}
	})
}

func TestAvailabilityListsNoTimeBeforeTheFoundingUnasked(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		var listed []api.HalfHour
		if w.ok(w.Call(w.ctx, http.MethodGet, "/v1/availability", nil, &listed)); len(listed) > 1 {
			w.Errorf("a new cluster lists %d half hours", len(listed))
		}
	})
}
