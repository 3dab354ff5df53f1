package fleet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"prearm/internal/core/alarm"
	"prearm/internal/core/earnings"
	"prearm/internal/core/settlement"
	"prearm/internal/core/trend"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// History is the last 90 days, as the fleet group's leaders saw them.
type History struct {
	// Reserve has what was armed, sold and offered, by region. The fleet's name is empty. See also [OffersOf].
	Reserve   map[string]trend.Trend `json:",omitempty"`
	Frequency trend.Trend
}

// OffersOf names the part of History.Reserve that has only a region's offer under one product. No region's name has a space.
func OffersOf(region, product string) string { return region + " " + product }

func isOffers(name string) bool { return strings.Contains(name, " ") }

// A Minute is the readings of one minute of History.
type Minute struct {
	Reserve   map[string]trend.Bucket
	Frequency trend.Bucket `json:",omitzero"`
	// Calm, unless zero, is the latest that most homes have stated.
	Calm settlement.Calm `json:",omitzero"`
}

// Seen is what the leader has to add to the log of alarms, and to the History.
type Seen struct {
	Alarms []alarm.Alarm `json:",omitempty"`
	Minute *Minute       `json:",omitempty"`
	// Shown may come from any node: see [alarm.Log.RecordShown].
	Shown []alarm.Alarm `json:",omitempty"`
}

func (s *State) recordSeen(seen *Seen) {
	for _, id := range s.Alarms.Record(seen.Alarms) {
		s.Fence.mark(alarmSubject(id), AuthorityActor) // an acknowledgement that is on its way is of the lesser trouble
	}
	if s.Alarms.RecordShown(seen.Shown); seen.Minute == nil {
		return
	}
	s.Calms = s.Calms.With(seen.Minute.Calm)
	if s.History == nil {
		s.History = new(History)
	}
	for region, readings := range seen.Minute.Reserve {
		if s.History.Reserve == nil {
			s.History.Reserve = make(map[string]trend.Trend)
		}
		own := s.History.Reserve[region]
		if isOffers(region) {
			own.AddWithQuarters(readings)
		} else {
			own.Add(readings)
		}
		s.History.Reserve[region] = own
	}
	if seen.Minute.Frequency.Readings > 0 {
		s.History.Frequency.Add(seen.Minute.Frequency)
	}
}

// A HistoryQuery asks for a part of one region's History, or of the fleet's.
type HistoryQuery struct {
	trend.Query
	Region string
}

// A Past answers a HistoryQuery.
type Past struct{ Reserve, Frequency []trend.Bucket }

// Past returns a part of the History.
func (b *Books) Past(q HistoryQuery) Past {
	if b.History == nil {
		return Past{}
	}
	return Past{Reserve: b.History.Reserve[q.Region].Read(q.Query), Frequency: b.History.Frequency.Read(q.Query)}
}

// An OwingQuery asks what a contract owes now.
type OwingQuery struct {
	Sold contract.Contract
	Now  unit.UTC
}

// Owing answers it. It leaves out the samples that a meter which was briefly fast has put in the future.
func (b *Books) Owing(q OwingQuery) settlement.Owing {
	return b.Meter.Owing(q.Sold, q.Now.Add(unit.MeterTolerance))
}

// AlarmHistory returns up to limit of the latest alarms, oldest first.
func (b *Books) AlarmHistory(limit int) []alarm.Alarm {
	all := b.Alarms.Alarms
	return slices.Clone(all[len(all)-min(max(limit, 0), len(all)):])
}

func (s *State) acknowledge(id uint64, actor string) (string, *Refusal) {
	a := s.Alarms.Find(id)
	if a == nil {
		return "", refuse(Unknown, "there is no alarm %d: see prearm alarms", id)
	}
	if a.AcknowledgedBy != "" {
		return "", nil
	}
	a.AcknowledgedBy = actor
	a.Acknowledged = s.Time
	return fmt.Sprintf("acknowledged alarm %d (%s)", id, a.Code), nil
}

var validTimeZone = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9/_+-]{0,63}$`)

func (s *State) setTimeZone(name string, months earnings.MonthOffsets) (string, *Refusal) {
	if !validTimeZone.MatchString(name) {
		return "", refuse(Invalid, "that is no time zone: give a name such as Europe/Stockholm")
	}
	s.Config = s.Config.next()
	s.Config.TimeZone, s.Config.Months = name, months
	s.Config.Rollout.Revision++
	return "set the market's time zone to " + name, nil
}
