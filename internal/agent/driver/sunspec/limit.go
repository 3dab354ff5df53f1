package sunspec

import (
	"math"
	"slices"

	"prearm/protocol/unit"
)

// maxExport returns the least of the inverter's limits on its power and on the battery's discharge, or nil if it shows none.
func (v *Inverter) maxExport(l *layout, c control) (most *unit.Watts, err error) {
	lower := func(limit float64) {
		if w := unit.Watts(math.Round(min(limit, float64(unit.Megawatt)))); most == nil || w < *most {
			most = &w
		}
	}
	var whole float64 // what a limit in percent is a part of; while that is not known, such a limit leaves nothing
	if l.capacity != 0 {
		if err := v.readCapacity(l); err != nil {
			return nil, err
		}
		for _, point := range []int{capWMaxRtg, capWMax, capWDisChaRteMaxRtg, capWDisChaRteMax} {
			if w, known := v.capacity.unsigned(point, capWSF); known {
				if lower(w); point == capWMaxRtg || point == capWMax {
					whole = w
				}
			}
		}
	}
	if percent, known := c.unsigned(ctlWMaxLimPct, ctlWMaxLimPctSF); c.points[ctlWMaxLimPctEna] == enabled && known && percent < 100 {
		lower(whole * percent / 100)
	}
	return most, nil
}

// maxImport is the same for the battery's charging. It goes by what maxExport has read.
func (v *Inverter) maxImport(l *layout) (most *unit.Watts) {
	if l.capacity == 0 || v.capacity == nil {
		return nil
	}
	for _, point := range []int{capWChaRteMaxRtg, capWChaRteMax} {
		if w, known := v.capacity.unsigned(point, capWSF); known && (most == nil || w < float64(*most)) {
			most = new(unit.Watts(min(w, float64(unit.Megawatt))))
		}
	}
	return most
}

func (v *Inverter) readCapacity(l *layout) error {
	if v.fresh.Stands() {
		return nil
	}
	capacity, err := readPoints(v.link, l.capacity, capWSF)
	if err == nil {
		v.fresh.Note(!slices.Equal(capacity, v.capacity))
		v.capacity = capacity
	}
	return err
}
