package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"prearm/api"
)

// missedPatience bounds the search, since it reads every report of the month. A large fleet's may take minutes.
const missedPatience = 10 * time.Second

// tellOfMissedDips says if the homes contradict a month's events. An hour with no event is paid in full, so a meter that
// misses a dip, or a thief of its token who hides one, raises the pay.
func (s session) tellOfMissedDips(m *api.Month) {
	ctx, cancel := context.WithTimeout(s.ctx, missedPatience)
	defer cancel()
	if said := missedDips(s.Strays(ctx, m.From, m.To)); said != "" {
		fmt.Fprintf(s.err, "\n%s: see prearm strays --from %s --to %s\n", said, when(m.From), when(m.To))
	}
}

// missedDips counts the reports that fit no event. A faulty sensor makes such reports too, but a dip makes many at once.
func missedDips(strays api.Strays, err error) string {
	var crossings []time.Time
	for _, a := range strays.Activations {
		if a.Stray == "no_event" {
			crossings = append(crossings, a.Crossing)
		}
	}
	if len(crossings) == 0 {
		if err != nil || len(strays.Lacking) > 0 {
			return "it is not known whether homes reported a dip that is no event, since not all of the month's reports could be read in time"
		}
		return ""
	}
	said := fmt.Sprintf("%d of the homes' reports fit no event, so they are unpaid, and no pay factor allows for them", len(crossings))
	if from, n := busiestMinute(slices.DeleteFunc(crossings, time.Time.IsZero)); n > 1 {
		said += fmt.Sprintf(". %d are of the minute from %s, in which the meter may have missed or hidden a dip", n, when(from))
	}
	return said
}

func busiestMinute(times []time.Time) (from time.Time, most int) {
	slices.SortFunc(times, time.Time.Compare)
	for i, t := range times {
		if n, _ := slices.BinarySearchFunc(times[i:], t.Add(time.Minute), time.Time.Compare); n > most {
			from, most = t, n
		}
	}
	return from, most
}
