package earnings

import (
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// MonthOffsets says how many minutes the market's clocks are ahead of UTC as each month of the year begins.
type MonthOffsets [12]int16

// A Month counts calendar months from January of the year 0.
type Month int

// MonthOf returns the month of a time's own date.
func MonthOf(t time.Time) Month { return Month(12*t.Year() + int(t.Month()) - 1) }

// Start returns when a month begins in the market.
func (o MonthOffsets) Start(m Month) unit.UTC {
	return unit.FromTime(time.Date(int(m)/12, time.Month(m%12+1), 1, 0, -int(o[m%12]), 0, 0, time.UTC))
}

// MonthAt returns the market's month at a time.
func (o MonthOffsets) MonthAt(t unit.UTC) Month {
	m := MonthOf(t.Time()) + 1
	for t < o.Start(m) {
		m--
	}
	return m
}

// hourAt returns when the market's hour at a time began.
func (o MonthOffsets) hourAt(t unit.UTC) unit.UTC {
	start := o.Start(o.MonthAt(t))
	return start.Add(t.Sub(start).Truncate(time.Hour))
}

// Append appends it, encoded, to b.
func (o MonthOffsets) Append(b []byte) []byte {
	for _, minutes := range o {
		b = wire.Int(b, int(minutes))
	}
	return b
}

// ReadMonthOffsets reads what Append wrote.
func ReadMonthOffsets(r *wire.Reader) (o MonthOffsets) {
	for i := range o {
		o[i] = int16(r.Within(1<<15 - 1))
	}
	return o
}
