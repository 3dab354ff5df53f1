package fleet

import (
	"slices"

	"prearm/api"
	"prearm/internal/core/alarm"
	"prearm/internal/core/feed"
)

// A glimpse is from before a command is carried out. The feed has the difference, so no rule needs to know of it.
type glimpse struct {
	// alarms is nil if the command cannot change them.
	alarms []alarm.Alarm
	gaps   int
}

// glimpse spares only the frequent commands, so that a new kind is told of by default.
func (s *State) glimpse(c *Command) glimpse {
	g, alarms := glimpse{gaps: len(s.Past)}, false
	switch x := c.Change.(type) {
	case nil, *Ordering, *Removal, *Receipt, *Rerouting, *Armed, *Lending:
	case *Measure:
		s.Meter.Track(false)
	case *Seen:
		alarms = len(x.Alarms)+len(x.Shown) > 0
	default:
		s.Meter.Track(true)
		alarms = true
	}
	if alarms {
		g.alarms = append([]alarm.Alarm{}, s.Alarms.Alarms...)
	}
	return g
}

// newsOf returns what a command has changed, but for the orders that shards have obeyed: see [State.fileAnnals].
func (s *State) newsOf(c *Command, before glimpse, action string) (news feed.News) {
	for _, gap := range s.Past[min(before.gaps, len(s.Past)):] {
		news = append(news, api.FeedItem{Type: "gap", Gap: &api.FeedGap{From: gap.From.Time(), To: gap.To.Time()}})
	}
	news = append(news, feed.OfEvents(s.Meter.Changes())...)
	if before.alarms != nil {
		news = append(news, feed.OfAlarms(before.alarms, s.Alarms.Alarms)...)
	}
	if action != "" {
		switch x := c.Change.(type) {
		case *Revise:
			news = append(news, feed.OfStatement("revised", x.Revision.Event.ID, len(s.Statements[x.Revision.Event.ID])))
		case *Close:
			news = append(news, feed.OfStatement("closed", x.Event, x.Revision))
		case *Rerouting:
			news = append(news, feed.OfArrivals(action)...)
		}
	}
	for i := range news {
		news[i].Time = s.Time.Time()
	}
	return news
}

// fileAnnals makes a page of the unfiled facts, which is an entry of the feed too if they have news.
func (s *State) fileAnnals() {
	tells := feed.OfFacts(s.Annals.Unfiled) != nil
	if s.filing.Keys, s.filing.Deposit = s.Annals.File(); tells {
		s.Feed++
		s.filing.Keys = slices.Insert(s.filing.Keys, 0, feed.Key(s.Feed))
	}
}
