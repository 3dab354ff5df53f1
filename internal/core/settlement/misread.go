package settlement

import (
	"slices"

	"prearm/protocol/unit"
)

// This file lets a home's well-dated reports show how far its sensor is out, so that its others can be placed by their shape.

// noteMisreading gives each of one device's loosely dated reports the error that its sensor last showed.
func (p *Placer) noteMisreading(placements []Placement) {
	if !slices.ContainsFunc(placements, func(this Placement) bool { return this.date.loose }) {
		return
	}
	var tooDeep unit.Millihertz
	for i := len(placements) - 1; i >= 0 && tooDeep == 0; i-- {
		tooDeep = p.misreading(&placements[i])
	}
	for i := range placements {
		if placements[i].date.loose {
			placements[i].tooDeep = tooDeep
		}
	}
}

// misreading returns how much deeper a report is than its dip, if that is more than a sound sensor can be out. Only a whole
// dip with a good date and the right length shows it, since a stuck sensor's depth says nothing of its next.
func (p *Placer) misreading(this *Placement) unit.Millihertz {
	r, anyDepth := &this.Report, this.Report
	if this.date.loose || r.LateStart || r.EarlyEnd || r.Merged > 0 || r.Depth == 0 {
		return 0
	}
	anyDepth.Depth = 0
	dips := p.look(this.date.widened(dateMargin))
	if len(dips) != 1 || fitsAny(r, dips) {
		return 0
	}
	dip := dips[0].seenBy(&anyDepth)
	if crossing := dip.crossingByShape(&anyDepth).overlap(this.date.Span); dip.Depth == 0 || crossing.From > crossing.To {
		return 0
	}
	return r.Depth - dip.Depth
}

// crossingIn is [Dip.crossingOf], by the depth as read or else as corrected. The sensor may have been sound at the time, so both count.
func (p *Placement) crossingIn(d Dip) Span {
	asRead := d.crossingOf(&p.Report)
	if asRead.From <= asRead.To || p.tooDeep == 0 || p.Report.Depth <= p.tooDeep {
		return asRead
	}
	corrected := p.Report
	corrected.Depth -= p.tooDeep
	return d.crossingOf(&corrected)
}
