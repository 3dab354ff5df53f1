package regmap

import (
	"cmp"
	"math"
	"slices"

	"prearm/internal/agent/driver/sunspec"
	"prearm/protocol/unit"
)

// limits are what an inverter says that it can do (promise 2). One that it does not show is infinite.
type limits struct {
	// discharge and charge are the battery's watts, and output those of the stage that it shares with any panels.
	discharge, charge, output float64
	floorPercent              float64
	// solar is what the map's own registers say that its panels give.
	solar                 float64
	chargesOnlyFromPanels bool
	unfit                 bool
	// showsControls says that model 123 has been seen filled in. Some inverters leave it at zero, which then is no disconnection.
	showsControls bool
	// state and charging are St and ChaSt.
	state, charging sunspec.Status
}

// The SunSpec models of the 100 series. Any map that commands the last is bounded by them all.
const (
	modelNameplate = 120
	modelSettings  = 121
	modelControls  = 123
	modelStorage   = 124
	modelModules   = 160
)

// A point is a SunSpec register, by its offset and that of its scale factor, if it has one.
func point(model, at uint16, exponent ...uint16) Register {
	r := Register{Model: []uint16{model}, At: at}
	if len(exponent) > 0 {
		r.Exponent = &exponent[0]
	}
	return r
}

// readLimits costs several requests, so a reading stands for a while.
func (b *Battery) readLimits(v *view) limits {
	if b.fresh.Stands() {
		return b.limits
	}
	if !b.hasHoles {
		b.hasHoles = !v.gather(b.Map.limitRegisters())
	}
	l := limits{discharge: b.least(v, b.Map.MaxExport), charge: b.least(v, b.Map.MaxImport), output: math.Inf(1), floorPercent: max(b.Map.StopsAtPercent, b.Map.floor(v))}
	if slices.Contains(b.Map.Held.Model, modelStorage) {
		l.showsControls, l.state, l.charging = b.limits.showsControls, b.limits.state, b.limits.charging
		l.readSunSpec(v)
	}
	for _, fault := range b.Map.Faults {
		x, shown := b.sign(v, fault)
		l.unfit = l.unfit || shown && !slices.Contains(fault.Unless, x) && (x != 0 || fault.Unless != nil)
	}
	for _, r := range b.Map.Solar {
		l.solar += max(v.readOr(r, 0), 0)
	}
	if v.err == nil {
		b.fresh.Note(l.tighterThan(b.limits))
		b.limits = l
	}
	return l
}

// floor reads the percentage that the inverter keeps. It is taken for tenths only if a figure over 100 shows that, so
// that any doubt keeps more (promise 7).
func (m Map) floor(v *view) float64 {
	if m.FloorPercent == nil {
		return 0
	}
	floor := v.readOr(*m.FloorPercent, 0)
	if m.FloorUnitLike != nil && max(floor, v.readOr(*m.FloorUnitLike, 0)) > 100 {
		return floor / 10
	}
	return floor
}

// tighterThan passes over the drift of a limit that follows a voltage, or the sun.
func (l limits) tighterThan(old limits) bool {
	const drift = 200 // watts
	return l.discharge < old.discharge-drift || l.charge < old.charge-drift || l.output < old.output-drift || l.solar > old.solar+drift ||
		l.floorPercent > old.floorPercent || l.unfit && !old.unfit || l.chargesOnlyFromPanels && !old.chargesOnlyFromPanels
}

// limitRegisters lists those that a reading with its limits needs.
func (m Map) limitRegisters() []Register {
	all := slices.Concat(m.Draw, m.Solar, []Register{*m.ChargePercent})
	for _, s := range slices.Concat(m.MaxExport, m.MaxImport, m.Faults) {
		if all = append(all, s.Register); s.Times != nil {
			all = append(all, *s.Times)
		}
	}
	for _, r := range []*Register{m.FloorPercent, m.FloorUnitLike} {
		if r != nil {
			all = append(all, *r)
		}
	}
	return all
}

// sign reads one, and reports whether the inverter shows it.
func (b *Battery) sign(v *view, s Sign) (x float64, shown bool) {
	x = v.readOr(s.Register, math.NaN())
	filled := slices.ContainsFunc(b.filled, s.sameAs)
	if s.MayBeBlank && !filled && x > 0 {
		b.filled = append(b.filled, s.Register)
	}
	return x, !math.IsNaN(x) && (x != 0 || filled || !s.MayBeBlank)
}

// least returns the least of those limits that the inverter shows, or infinity.
func (b *Battery) least(v *view, signs Signs) float64 {
	least := math.Inf(1)
	for _, s := range signs {
		if x, shown := b.sign(v, s); shown {
			least = min(least, x)
		}
	}
	return least
}

func (l *limits) readSunSpec(v *view) {
	const (
		tracking, throttled                         = 4, 5          // St
		empty, discharging, charging, full, holding = 2, 3, 4, 5, 6 // ChaSt
	)
	l.discharge = min(l.discharge, v.least(point(modelStorage, 2, 18)), v.rating(25)) // WChaMax, MaxDisChaRte
	l.charge = min(l.charge, v.least(point(modelStorage, 2, 18)), v.rating(23))       // WChaMax, MaxChaRte
	l.output = min(v.rating(3), v.least(point(modelSettings, 2, 22)))                 // WRtg, WMax
	l.floorPercent = max(l.floorPercent, v.readOr(point(modelStorage, 7, 21), 0))     // MinRsvPct
	l.chargesOnlyFromPanels = v.readOr(point(modelStorage, 17), 1) == 0               // ChaGriSet

	if percent := v.readOr(point(modelControls, 5, 23), 100); percent < 100 && v.readOr(point(modelControls, 9), 0) == 1 { // WMaxLimPct, WMaxLim_Ena
		if math.IsInf(l.output, 1) { // a part of what is not known leaves nothing
			l.output = 0
		}
		l.output *= percent / 100
	}
	battery := v.status(point(modelStorage, 11))
	switch battery {
	case empty:
		l.discharge = 0
	case full:
		l.charge = 0
	}
	state := v.status(Register{Model: []uint16{101, 102, 103}, At: 38}, Register{Model: []uint16{111, 112, 113}, At: 48})
	connected := v.readOr(point(modelControls, 4), 1) != 0                                      // Conn
	l.showsControls = l.showsControls || connected || v.readOr(point(modelControls, 5), 0) != 0 // WMaxLimPct
	runs, ready := l.state.Is(state, tracking, throttled), l.charging.Is(battery, empty, discharging, charging, full, holding)
	l.unfit = !runs || !ready || l.showsControls && !connected
}

// status reads a [sunspec.Status] from whichever of some points the inverter has.
func (v *view) status(points ...Register) uint16 {
	return uint16(min(v.least(points...), math.MaxUint16))
}

// rating reads a figure of the nameplate. No battery is built for 0 W, so that is one which was left blank.
func (v *view) rating(at uint16) float64 {
	return cmp.Or(v.least(point(modelNameplate, at, at+1)), math.Inf(1))
}

// panels returns the power of the inverter's other modules, if the map finds the battery among them. It comes in the
// same request as the battery's. The output less the battery would not, and so would leap as a response begins.
func (b *Battery) panels(v *view) (w float64) {
	const first, apart, exponent = 21, 20, 4 // DCW, DCW_SF
	if !slices.Contains(b.Map.Draw[0].Model, modelModules) {
		return 0
	}
	for at, end := first, int(v.model(b.Map.Draw[0]).Length)+2; at < end; at += apart {
		if !slices.ContainsFunc(b.Map.Draw, func(r Register) bool { return int(r.At) == at }) {
			w += v.readOr(point(modelModules, uint16(at), exponent), 0)
		}
	}
	return w
}

// beside returns the most that the battery can give and take while the panels give so much.
func (l limits) beside(panels float64) (export, charge *unit.Watts) {
	if l.chargesOnlyFromPanels {
		l.charge = min(l.charge, panels)
	}
	return bound(min(max(l.discharge, 0), l.output-panels)), bound(max(l.charge, 0))
}

func bound(w float64) *unit.Watts {
	if math.IsInf(w, 1) {
		return nil
	}
	return new(watts(min(max(w, -float64(unit.Megawatt)), float64(unit.Megawatt))))
}
