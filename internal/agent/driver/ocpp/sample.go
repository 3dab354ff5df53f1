package ocpp

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// The measurands that the driver needs.
const (
	measurePower   = "Power.Active.Import"
	measureEnergy  = "Energy.Active.Import.Register"
	measureCurrent = "Current.Import"
)

// carLocations are where a car's power can be measured, best first. A value with no location is the outlet's, and
// some chargers call their only meter Body. The Inlet is the whole house.
var carLocations = []string{"Outlet", "", "Cable", "EV", "Body"}

// A sample is the part of one MeterValues message that the driver uses.
type sample struct {
	// at is when the power was measured or, with none, the newest time in the message.
	at          time.Time
	transaction int
	power       *unit.Watts
	energy      *unit.Joules
	// amps is the current on the busiest phase, or zero if the charger does not say.
	amps float64
	// ampsOverall says that the current names no phase, and so may be the sum of them.
	ampsOverall bool
	// hasMean says that a clock-aligned value of power was left out.
	hasMean bool

	// These come from [connector.complete]. unused says that no car could charge, whatever our profile.
	status  string
	unused  bool
	vacant  bool
	charged unit.Joules
}

func (m sample) misdated() bool { return time.Since(m.at).Abs() > maxSkew }

type meterValue struct {
	Timestamp    timestamp
	SampledValue []sampledValue
}

type sampledValue struct {
	Value                                             json.RawMessage // text, or from some chargers a number
	Measurand, Phase, Unit, Context, Location, Format string
}

// A timestamp may leave out its zone, and is then UTC. A charger that means local time is refused for its skew.
type timestamp time.Time

func (t *timestamp) UnmarshalText(text []byte) error {
	written := strings.ToUpper(strings.Replace(string(text), " ", "T", 1))
	for _, layout := range []string{"2006-01-02T15:04:05", "20060102T150405"} {
		for _, zone := range []string{"Z07:00", "", "Z07", "Z0700"} {
			if at, err := time.Parse(layout+zone, written); err == nil {
				*t = timestamp(at)
				return nil
			}
		}
	}
	return fmt.Errorf("its time %.40q is not in ISO 8601, to the second", text)
}

func parseSample(payload []byte, connector int) (sample, error) {
	var m struct {
		ConnectorID, TransactionID int
		MeterValue                 []meterValue
	}
	if err := json.Unmarshal(payload, &m); err != nil || m.ConnectorID != connector {
		return sample{}, err
	}
	s := sample{transaction: m.TransactionID}
	for _, entry := range m.MeterValue {
		if at := time.Time(entry.Timestamp); at.After(s.at) {
			s.at = at
		}
		s.hasMean = s.hasMean || slices.ContainsFunc(entry.SampledValue, func(v sampledValue) bool { return v.Measurand == measurePower && v.isMean() })
	}
	if w, ok := ofCar(m.MeterValue, measurePower, total); ok && w.value <= float64(unit.Megawatt) {
		s.at, s.power = w.at, new(unit.Watts(math.Round(w.value)))
	}
	if a, ok := ofCar(m.MeterValue, measureCurrent, busiest); ok && a.at.Equal(s.at) {
		s.amps, s.ampsOverall = a.value, a.overall
	}
	if wh, ok := ofCar(m.MeterValue, measureEnergy, total); ok && wh.value < 1e12 {
		s.energy = new(unit.Joules(wh.value) * driver.WattHour)
	}
	return s, nil
}

// A measurement is in W, Wh or A.
type measurement struct {
	value   float64
	at      time.Time
	overall bool // it names no phase
}

// ofCar returns the newest value of a measurand, at the best location that has it.
func ofCar(entries []meterValue, measurand string, combine func(map[string]measurement) (measurement, bool)) (measurement, bool) {
	for _, location := range carLocations {
		byPhase := map[string]measurement{}
		for _, entry := range entries {
			for _, v := range entry.SampledValue {
				phase, at := strings.TrimSuffix(v.Phase, "-N"), time.Time(entry.Timestamp)
				if x, ok := v.of(measurand); ok && v.Location == location && !at.Before(byPhase[phase].at) {
					byPhase[phase] = measurement{x, at, phase == ""}
				}
			}
		}
		if m, ok := combine(byPhase); ok {
			return m, true
		}
	}
	return measurement{}, false
}

// total returns the whole, or the sum of the phases if that is newer. A sum is as old as its oldest part.
func total(byPhase map[string]measurement) (sum measurement, found bool) {
	for _, phase := range []string{"L1", "L2", "L3"} {
		if m, ok := byPhase[phase]; ok {
			if !found || m.at.Before(sum.at) {
				sum.at = m.at
			}
			sum.value, found = sum.value+m.value, true
		}
	}
	if whole, ok := byPhase[""]; ok && !whole.at.Before(sum.at) {
		return whole, true
	}
	return sum, found
}

// busiest returns the largest of the phases, or else the value that names none.
func busiest(byPhase map[string]measurement) (most measurement, found bool) {
	for _, phase := range []string{"L1", "L2", "L3"} {
		if m, ok := byPhase[phase]; ok && m.value >= most.value {
			most, found = m, true
		}
	}
	if !found {
		most, found = byPhase[""]
	}
	return most, found
}

// isMean reports whether the value is of a whole ClockAlignedDataInterval.
func (v sampledValue) isMean() bool { return strings.EqualFold(v.Context, "Sample.Clock") }

// of returns the value in W, Wh or A, if it is a live one of the measurand.
func (v sampledValue) of(measurand string) (float64, bool) {
	x, err := strconv.ParseFloat(strings.Trim(string(v.Value), `" `), 64)
	switch {
	case cmp.Or(v.Measurand, measureEnergy) != measurand, v.Format == "SignedData", err != nil, math.IsNaN(x):
		return 0, false
	case strings.HasPrefix(v.Context, "Transaction."), strings.HasPrefix(v.Context, "Interruption."):
		return 0, false // it is from the start or the end of a session, or of a pause
	case v.isMean() && measurand != measureEnergy: // a register is never averaged
		return 0, false
	case strings.HasPrefix(strings.ToLower(v.Unit), "k"):
		x *= 1000
	}
	return max(x, 0), true
}
