package api

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Managed is a region's batteries that follow their owners' schedules through the agent, and so can get ready for a sale.
type Managed struct {
	Homes      int        `json:"homes"`
	Empty      int        `json:"empty" doc:"How many of them offer nothing now."`
	WithNotice unit.Watts `json:"with_notice_w" doc:"How much more than now they would offer to a sale that was booked in time. It is not in offered_w."`
}

// GivenNotice returns the region as it would be once its managed batteries had got ready.
func (r Region) GivenNotice() Region {
	if r.Slow != nil && r.Slow.Managed.Homes > 0 {
		slow, m := *r.Slow, r.Slow.Managed
		slow.Managed, slow.Lasting = Managed{Homes: m.Homes}, givenNotice(slow.Lasting)
		r.Slow, r.Equipment = &slow, append(slices.Clip(r.Equipment), EquipmentGroup{Kind: checkin.Battery, Homes: m.Empty, Offered: m.WithNotice, Slow: true})
	}
	m := r.Managed
	if m.Homes == 0 {
		return r
	}
	r.Offered, r.Managed = r.Offered+m.WithNotice, Managed{Homes: m.Homes}
	r.Lasting = givenNotice(r.Lasting)
	r.Equipment = append(slices.Clip(r.Equipment), EquipmentGroup{Kind: checkin.Battery, Homes: m.Empty, Offered: m.WithNotice})
	return r
}

func givenNotice(lasting []LastingOffer) []LastingOffer {
	lasting = slices.Clone(lasting)
	for i, l := range lasting {
		lasting[i].Offered, lasting[i].WithNotice = l.Offered+l.WithNotice, 0
	}
	return lasting
}
