package apiserver

import (
	"cmp"
	"context"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/forecast"
	"prearm/internal/core/trend"
	"prearm/internal/sys/timetext"
	"prearm/protocol/unit"
)

// leastReadings is how many an hour needs, for its lowest to count: two thirds of all that it could have.
const leastReadings = int64(40 * time.Minute / recordInterval)

type forecastQuery struct {
	Date    string `query:"date" doc:"In the market's time zone. Tomorrow, unless given."`
	Product string `query:"product" maxLength:"40" doc:"Its name. Each region's standing product, unless given."`
}

func (s *Server) forecast(ctx context.Context, in *forecastQuery) (*body[[]api.ForecastHour], error) {
	config, now := s.cfg.FleetConfig(), s.now()
	zone, err := time.LoadLocation(config.TimeZone)
	if err != nil {
		return nil, err
	}
	_, tomorrow := timetext.Day(now.Time().In(zone), zone)
	date, err := time.Parse(time.DateOnly, cmp.Or(in.Date, tomorrow.Format(time.DateOnly)))
	if err != nil {
		return nil, invalid("%q is no date: write it as 2027-01-04", in.Date)
	}
	start, end := timetext.Day(date, zone)
	var hours []api.ForecastHour
	for _, region := range config.Regions() {
		product := cmp.Or(in.Product, config.Schedule.Standing.ProductOf(region).String())
		past, err := s.pastOffers(ctx, fleet.OffersOf(region, product), zone, now)
		if err != nil {
			return nil, err
		}
		for from := start; from.Before(end); from = from.Add(time.Hour) {
			sellable, days := past.Sellable(from)
			if hours = append(hours, api.ForecastHour{From: from, Region: region, Product: product, Days: days}); days >= forecast.LeastDays {
				hours[len(hours)-1].Sellable = &sellable
			}
		}
	}
	return reply(hours, nil)
}

// pastOffers returns the lowest offer in each of the market's hours, and in UTC's, which are all that an earlier version kept.
func (s *Server) pastOffers(ctx context.Context, name string, zone *time.Location, now unit.UTC) (forecast.Past, error) {
	past := forecast.Past{}
	for _, quarters := range []bool{false, true} {
		offers, err := s.cfg.Fleet.Past(ctx, fleet.HistoryQuery{Query: trend.Query{From: now.Add(-forecast.Days * day), To: now, Now: now, Quarters: quarters}, Region: name})
		if err != nil {
			return nil, err
		}
		hours := map[unit.UTC]trend.Bucket{}
		for _, b := range offers.Reserve {
			if quarters {
				b.From = b.From.Add(-time.Duration(b.From.Time().In(zone).Minute()) * time.Minute)
			}
			hours[b.From] = hours[b.From].Plus(b)
		}
		for from, b := range hours {
			if b.Readings >= leastReadings {
				past[from] = unit.Watts(b.Lowest)
			}
		}
	}
	return past, nil
}
