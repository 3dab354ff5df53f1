package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

func TestTheHistoryHasWhatWasArmedAndTheDip(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.live(homes, 30*time.Second)
		w.dip()
		w.live(homes, 100*time.Second)
		for region, sold := range map[string]unit.Watts{"": 2 * share, "coast": share} {
			h := must(w.History(w.ctx, region, time.Now().Add(-time.Hour), time.Time{}))
			last := h.Reserve[len(h.Reserve)-1]
			dipped := slices.ContainsFunc(h.Frequency, func(f api.PastFrequency) bool { return f.Lowest < 49.8 && f.Highest > 49.9 })
			if h.Step != 60 || last.Share != sold || last.ArmedLowest < sold.Percent(97) || last.Armed > sold.Percent(105) || last.Offered < 3*sold || !dipped {
				w.Errorf("the history of %q is %+v", region, h)
			}
		}
		_, err := w.History(w.ctx, "south", time.Time{}, time.Time{})
		w.refused(err, 422, "unknown region")
		w.refused(w.SetTimeZone(w.ctx, "Europe/Stokholm"), 422, "unknown time zone")
	})
}

func TestAPreviewWarnsOfOversellingAndChangesNothing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.live(append(w.homes("north", 2), w.homes("coast", 1)...), 4*time.Second)
		before := must(w.Contract(w.ctx)).Contract
		c, from := before, time.Now().Add(time.Hour).Truncate(time.Hour)
		c.Sustain = 1200
		c.Blocks = []api.Block{{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{"coast": 12 * unit.Kilowatt}}}
		p := must(w.PreviewContract(w.ctx, c))
		if !slices.Equal(codes(p.Warnings), []string{"cannot_fill coast", "plans_outdated"}) || len(p.Periods) != 1 || !slices.Equal(p.Terms, []string{"The sustain time changes from 900 s to 1200 s."}) {
			w.Errorf("the preview is %+v", p)
		}
		if after := must(w.Contract(w.ctx)).Contract; after.BasedOn != before.BasedOn {
			w.Errorf("the contract has become %+v", after)
		}
		c.Blocks[0].To = from
		_, err := w.PreviewContract(w.ctx, c)
		w.refused(err, 422, "block")
	})
}
