package api

import (
	"time"

	"prearm/protocol/checkin"
)

// A Month is what was sold, held and delivered in one of the market's months, so far. A figure that cannot be known is null.
type Month struct {
	From     time.Time     `json:"from"`
	To       time.Time     `json:"to" doc:"The month's end, or now if that is sooner."`
	TimeZone string        `json:"time_zone"`
	Regions  []RegionMonth `json:"regions"`
	Hours    []RegionHour  `json:"hours"`
	Events   []MonthEvent  `json:"events" doc:"Those that began in it."`
	Earlier  []MonthEvent  `json:"earlier_events,omitempty" doc:"Those that ran into it. They bear on its pay factors, but their energy is in the month before."`

	Missed        []MissedDip `json:"missed_dips,omitempty" doc:"Dips that many homes reported, and that are no event: the meter missed them, or a thief of its token hid them. No pay factor allows for them. One within 150 s of an event, or of now, is only among the strays."`
	MissedUnknown bool        `json:"missed_dips_unknown,omitempty" doc:"There may be more, since the reports could not be read in time. The strays list them all."`

	ContractUnset bool `json:"contract_unset,omitempty" doc:"The whole contract has not been set since a restore or an accepted loss. Until it is, what was sold since then is not known."`

	Revenue []Revenue `json:"revenue,omitempty" doc:"By region, product and currency. Left out if no sale has a price, and no continuous product was sold. That has no other figures here."`
	Totals  []Revenue `json:"revenue_totals,omitempty" doc:"By currency."`
	Days    []Revenue `json:"revenue_days,omitempty" doc:"By region, day, product and currency."`
}

// A Revenue is what some sales earned in one currency. Its amounts are exact decimals. What was sold at no price has no currency, and no amounts.
type Revenue struct {
	Region   string   `json:"region,omitempty"`
	Day      string   `json:"day,omitempty" doc:"In the market's time zone."`
	Product  string   `json:"product,omitempty"`
	Currency string   `json:"currency,omitempty"`
	Payable  int64    `json:"payable_wh"`
	Revenue  string   `json:"revenue,omitempty" doc:"What was payable, at its prices. Cover has the prices of the sales that it made good."`
	Cut      string   `json:"cut,omitempty" doc:"The aggregator's part."`
	Homes    string   `json:"homes,omitempty" doc:"The rest."`
	Caveats  []string `json:"caveats,omitempty" enum:"open,estimated,undecided,unpriced,forgotten" doc:"A statement is not closed, or tallies may still come; the amount rests on an estimate; it leaves out hours whose pay is not known; there is no price; or a restore forgot some of what was held, which earns nothing."`
}

// Earnings are one device's in one of the market's months, so far.
type Earnings struct {
	Device    checkin.DeviceID `json:"device"`
	From      time.Time        `json:"from"`
	To        time.Time        `json:"to"`
	TimeZone  string           `json:"time_zone"`
	Days      []Earning        `json:"days" doc:"By day, region, product and currency. A device that moved between a region's shards has a row for each."`
	Totals    []Earning        `json:"totals" doc:"By currency."`
	Undivided bool             `json:"undivided,omitempty" doc:"Some of its region's revenue is in no home's earnings, since the offers of that time are not recorded, or are still coming in."`
}

// An Earning is a device's part of a [Revenue], after the aggregator's cut.
type Earning struct {
	Day      string   `json:"day,omitempty"`
	Region   string   `json:"region,omitempty"`
	Product  string   `json:"product,omitempty"`
	Currency string   `json:"currency,omitempty"`
	Offered  int64    `json:"offered_wh" doc:"What it offered while that was sold, whether or not it was given a share."`
	Amount   string   `json:"amount,omitempty" doc:"An exact decimal."`
	Caveats  []string `json:"caveats,omitempty" enum:"open,estimated,undecided,unpriced,forgotten" doc:"As in a month's revenue."`
}

// A RegionMonth adds up one region's hours. A sum is null if any hour's figure is.
type RegionMonth struct {
	Region    string    `json:"region"`
	Products  []string  `json:"products"`
	Sold      *int64    `json:"sold_wh"`
	Held      int64     `json:"held_wh"`
	Delivered *int64    `json:"delivered_mj"`
	Payable   *int64    `json:"payable_wh"`
	Known     KnownSums `json:"known" doc:"The sums of the hours that have each figure."`
	Undecided int64     `json:"undecided_wh" doc:"What was held in the hours whose payable_wh is null."`
}

// KnownSums leave out the hours whose figure is null.
type KnownSums struct {
	Sold      int64 `json:"sold_wh"`
	Delivered int64 `json:"delivered_mj"`
	Payable   int64 `json:"payable_wh"`
}

// A RegionHour is one region's part of one hour. Capacity is in watt-hours: a megawatt for the whole hour is 1,000,000.
type RegionHour struct {
	From      time.Time `json:"from"`
	Region    string    `json:"region"`
	Products  []string  `json:"products" doc:"More than one if it changed within the hour."`
	Sold      *int64    `json:"sold_wh" doc:"Null if the books have forgotten what was sold, or have only the fleet's total."`
	Held      int64     `json:"held_wh" doc:"What was surely armed, any cover for other regions included."`
	Delivered *int64    `json:"delivered_mj" doc:"In millijoules: the energy in the statements of the events that began in the hour. Null until those are settled."`
	Factor    *float64  `json:"pay_factor" doc:"The least of those of the events in the hour for which the region had sold anything, or gave cover; 1 with none. Null if one has none."`
	Payable   *int64    `json:"payable_wh" doc:"As much of what was held as was sold at the time, here or in a region that it covered for, times the factor. Each product has the factor of its own events."`
	Estimated bool      `json:"estimated,omitempty" doc:"As disowned_estimated in a half hour's availability: more may have been held."`

	CoverAssumed bool `json:"cover_assumed,omitempty" doc:"payable_wh is estimated: it depends on a cover_percent that the books lack, so a later one was taken. Declare the sale with its covers."`

	Forgotten bool `json:"forgotten,omitempty" doc:"A restore or an accepted loss forgot a part of the hour. What was held then may be missing from held_wh, and earns nothing."`

	MissedDip bool `json:"missed_dip,omitempty" doc:"One of the month's missed_dips is in it, so the pay factor may be too high."`

	RegionUnknown int64 `json:"region_unknown_mj,omitempty" doc:"The most by which delivered_mj may be out, either way: the fleet's energy in that hour's records whose region a forgotten move hides."`
}

// A MonthEvent names the revision of an event's statement that a Month was made from.
type MonthEvent struct {
	Event    uint64 `json:"event"`
	Revision int    `json:"revision" doc:"Zero if it has not been settled with every shard."`
	Closed   bool   `json:"closed"`
	Unscored bool   `json:"unscored,omitempty" doc:"That revision has no pay factor, so the pay of its hours is not known."`
}

// A HoldersPage lists how much some of a region's homes held in a month. A home's part of each of its region's figures is in proportion to its own.
type HoldersPage struct {
	Homes []Holder `json:"homes"`
	Next  string   `json:"next,omitempty" doc:"Pass as after for the next page."`
}

// A Holder is one of them. A home that moved between shards is listed once for each.
type Holder struct {
	ID        checkin.DeviceID `json:"id"`
	Name      string           `json:"name"`
	Held      int64            `json:"held_ws" doc:"In watt-seconds, by looks 20 s apart."`
	Payable   *int64           `json:"payable_ws,omitempty" doc:"As much of that as was payable, by the sale and the pay factor at each look. Earlier versions leave it out."`
	Undecided int64            `json:"undecided_ws" doc:"As much of it as lies in hours whose pay is not known."`
	Estimated bool             `json:"estimated,omitempty" doc:"Some of it was held in an hour whose pay is estimated, or is paid at the mean of several hours, since the books do not say in which it was held."`
}
