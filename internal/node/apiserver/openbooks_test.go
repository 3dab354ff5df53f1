package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

func thisMonth() string { return time.Now().UTC().Format("2006-01") }

func TestAHomeThatMovesBetweenTwoPagesIsListedOnce(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "O311", "the pages list") {
		return
	}
	inWorld(t, 5, func(w *world) {
		homes := slices.Concat(w.homes("north", 1), w.homes("coast", 2))
		filter := client.DeviceFilter{Search: "-", Limit: 1}
		var names []string
		for more := true; more; more = filter.After != "" {
			page := must(w.Devices(w.ctx, filter))
			for _, d := range page.Devices {
				names = append(names, d.Name)
			}
			if filter.After == "" {
				w.move(homes[0], "coast")
			}
			filter.After = page.Next
		}
		if slices.Sort(names); !slices.Equal(names, []string{"coast-0", "coast-1", "north-0"}) {
			w.Errorf("the pages list %v", names)
		}
	})
}

func TestArmedTimeFromBeforeEveryNodeRebootedMovesWhenTheClocksAreSet(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "B302", "is still on the wrong day") {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(-day)
		homes := w.armedFleet()
		w.live(homes, lease)
		w.restartWithClocksMoved(0)
		w.live(homes, 10*time.Second)
		w.bench.Clock.Jump(day)
		w.live(homes, 20*time.Second)
		for _, h := range must(w.Availability(w.ctx, time.Now().Add(-2*day), time.Now().Add(-2*time.Hour))) {
			if h.Mean > 0 {
				w.Errorf("a mean of %d W is still on the wrong day", h.Mean)
			}
		}
	})
}
