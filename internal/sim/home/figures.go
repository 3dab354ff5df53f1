package home

import (
	_ "embed"
	"encoding/json"
	"math"
	"sync"
)

//go:generate go run ./fit -data $PREARM_DATA -out figures.json

//go:embed figures.json
var figuresFile []byte

// fitted returns the figures by which measured homes live.
var fitted = sync.OnceValue(func() *Figures {
	var f Figures
	if err := json.Unmarshal(figuresFile, &f); err != nil {
		panic("figures.json: " + err.Error())
	}
	return &f
})

// Figures are what the program in ./fit makes of measurements of real homes.
type Figures struct {
	Cars struct {
		// Arrivals is how often a free charger gets a car.
		Arrivals Rates `json:"arrivals_per_hour"`
		// StayHours and KWh are of the sessions that begin in each quarter of the day.
		StayHours [4]Quantiles `json:"stay_hours"`
		KWh       [4]Quantiles `json:"kwh"`
	} `json:"cars"`

	// Water has two kinds of draw: showers and baths, and all others.
	Water [2]struct {
		Draws Rates     `json:"draws_per_hour"`
		KWh   Quantiles `json:"kwh"`
	} `json:"hot_water"`

	// A house's load is its hour's mean, times a factor for the house, one for the day and one for the moment.
	Load struct {
		Watts  [24]float64 `json:"mean_w"`
		House  Quantiles   `json:"house"`
		Day    Wander      `json:"day"`
		Moment Wander      `json:"hour"`
	} `json:"load"`

	// The sun's yield is its hour's mean, times a factor for the day.
	Sun struct {
		WattsPerKW [24]float64 `json:"mean_w_per_kw"`
		Day        Wander      `json:"day"`
	} `json:"sun"`
}

// Rates are events an hour, for each hour of a working day and then of a day of the weekend.
type Rates [2][24]float64

// Quantiles are the means of twenty equally likely slices of a distribution, lowest first.
type Quantiles [20]float64

func (q *Quantiles) at(rank float64) float64 { return q[min(int(rank*float64(len(q))), len(q)-1)] }

func (q *Quantiles) draw(d *dice) float64 { return q.at(d.between(0, 1)) }

// A Wander is a quantity whose values are like the ones before.
type Wander struct {
	Values Quantiles `json:"values"`
	// Memory is the correlation between one day's value, or one hour's, and the next.
	Memory float64 `json:"memory"`
}

// step moves a standard normal score on by some days or hours.
func (w *Wander) step(d *dice, score *float64, steps float64) {
	kept := math.Pow(w.Memory, steps)
	*score = kept**score + math.Sqrt(1-kept*kept)*d.normal()
}

// value returns the value that a score stands for.
func (w *Wander) value(score float64) float64 {
	return w.Values.at((1 + math.Erf(score/math.Sqrt2)) / 2)
}

// A calendar is the local time, in seconds since the start of a Saturday.
type calendar float64

func (c calendar) day() int  { return int(c / day) }
func (c calendar) hour() int { return int(c/hour) % 24 }

// wait draws the seconds from now until the next event.
func (r *Rates) wait(d *dice, now calendar) float64 {
	at := now
	for left := d.wait(1); ; {
		rate := r[0][at.hour()] / hour
		if at.day()%7 < 2 {
			rate = r[1][at.hour()] / hour
		}
		end := calendar(math.Floor(float64(at)/hour)+1) * hour
		if expected := rate * float64(end-at); expected <= left {
			left -= expected
			at = end
			continue
		}
		return float64(at-now) + left/rate
	}
}
