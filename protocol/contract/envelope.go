package contract

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/protocol/field"
	"prearm/protocol/plan"
)

// WidestEnvelope returns an envelope that allows any terms of static and droop, for a fleet whose usual lease is given.
// Its Silence is a third of that lease. That is just over the longest check-in interval, and lets a
// home get away from a stolen node within one lease. It allows no fallback: each device is given its
// own at enrolment.
func WidestEnvelope(lease time.Duration) plan.Envelope {
	return plan.Envelope{
		Trigger: plan.Trigger,
		Lease:   MaxLease,
		Hold:    MaxSustain + plan.RestoreWindow,
		Silence: (lease / 3).Truncate(time.Millisecond),
		Jump:    plan.UsualJump,
	}
}

// CheckSide says why a fleet of the given side cannot sell the product, if it cannot.
func (p Product) CheckSide(fleet plan.Side) error {
	if p.Side != fleet {
		return fmt.Errorf("%v answers a %s in frequency, and this fleet answers a %s: sell it from a cluster of its own, as docs/guides/sell.md shows", p, p.Side.Event(), fleet.Event())
	}
	return nil
}

// CheckEnvelope says why devices with the envelope would refuse the terms, if they would.
func (t Terms) CheckEnvelope(e plan.Envelope) error {
	switch rules, nominal := t.Product.Rules, e.Band().Nominal(); {
	case t.Product.Side != e.Side:
		return field.Wrap("product", t.Product.CheckSide(e.Side))
	case plan.NominalNear(rules.Trigger()) != nominal:
		return field.Errorf("product", "%v is for a grid at %g Hz, and this fleet's is at %g Hz", t.Product, plan.NominalNear(rules.Trigger()).Hz(), nominal.Hz())
	case t.Product.name != "" && t.Widen(e) != e:
		return field.Errorf("product", "homes would refuse %v, which is outside their envelope: the authority can allow it, with prearm envelope widen", t.Product)
	case t.Lease > e.Lease:
		return field.Errorf("lease_s", "homes would refuse a lease of %v, which is outside their envelope: use %v or less", t.Lease, e.Lease)
	case t.Sustain > e.LongestSustain():
		return field.Errorf("sustain_s", "homes would refuse a sustain time of %v, which is outside their envelope: use %v or less", t.Sustain, e.LongestSustain())
	case t.Sustain < e.LeastSustain:
		return field.Errorf("sustain_s", "homes would refuse a sustain time of %v, which is outside their envelope: use %v or more", t.Sustain, e.LeastSustain)
	}
	return nil
}

// CheckEnvelope says why devices with the envelope would refuse a part of the schedule, if they would.
func (s Schedule) CheckEnvelope(e plan.Envelope) error {
	err := s.Standing.checkEnvelope(e)
	for i := 0; err == nil && i < len(s.Blocks); i++ {
		err = field.Item("blocks", i, s.At(s.Blocks[i].From).checkEnvelope(e))
	}
	return err
}

func (c Contract) checkEnvelope(e plan.Envelope) error {
	for _, region := range slices.Sorted(maps.Keys(c.Shares)) {
		err := c.TermsOf(region).CheckEnvelope(e)
		if _, own := c.Products[region]; own && field.Of(err) == "product" {
			err = field.Rename("products."+region, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Widen returns the narrowest envelope that allows all that e does, and the terms' product and sustain time.
func (t Terms) Widen(e plan.Envelope) plan.Envelope {
	e.Trigger, e.LeastSustain = max(e.Trigger, t.Product.Rules.Reach()), min(e.LeastSustain, t.Sustain)
	e.Hold = max(e.Hold, t.Sustain+plan.RestoreWindow)
	e.SlowRestore = e.SlowRestore || t.Product.NeedsSlowRestore()
	if t.Product.Rules.Manner == plan.Timed {
		e.Timed = max(e.Timed, t.Sustain)
	}
	return e
}
