package ledger

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Each product has a ceiling of its own (promise 5), so what is left of one takes no room in another.

// A Form is what the curves of one product have in common. The endurance is apart, since no encoding of rules keeps it.
type Form struct {
	Shape     plan.Shape
	Rules     plan.Rules
	Endurance time.Duration
}

// FormOf returns that of the curves which are granted under a product.
func FormOf(p contract.Product) Form { return newForm(p.Shape, p.GrantedRules()) }

func newForm(shape plan.Shape, r plan.Rules) Form { return Form{shape, r.Lasting(0), r.Endurance()} }

func (f Form) compare(g Form) int {
	a, b := f.Rules, g.Rules
	return cmp.Or(cmp.Compare(f.Shape, g.Shape), cmp.Compare(f.Endurance, g.Endurance), cmp.Compare(a.Manner, b.Manner),
		cmp.Compare(a.Trigger(), b.Trigger()), cmp.Compare(a.Full(), b.Full()), cmp.Compare(a.Release(), b.Release()))
}

// A Leftover is a size of curve that covers what is in force of one form.
type Leftover struct {
	Form  Form
	Watts unit.Watts
}

// foreignForms divides [Totals.Foreign] among the forms.
type foreignForms struct {
	sums map[Form]*Sum
	// unstated is the responses that no request has stated. One curve may stand for several, so they count in every form.
	unstated Sum
}

// count is [Totals.include], which it keeps the forms in step with.
func (l *Ledger) count(a *Account, sign unit.Watts) {
	before := l.foreign.Total
	if l.include(a, sign); l.foreign.Total != before {
		l.forms.include(a, l.rules, sign)
	}
}

func (ff *foreignForms) include(a *Account, present plan.Rules, sign unit.Watts) {
	all := a.counted()
	stated, unstated := all[:3], all[3]
	if unstated.Rules != present {
		ff.unstated.add(a.Reach(unstated), sign)
	}
	for i, c := range stated {
		if c.Watts == 0 || c.Rules == present {
			continue
		}
		same := func(other plan.Curve) bool {
			return other.Watts > 0 && other.Rules == c.Rules && other.Sums() == c.Sums()
		}
		if j := slices.IndexFunc(stated[i+1:], same); j >= 0 {
			stated[i+1+j] = most(c, stated[i+1+j])
		} else {
			ff.add(a.Reach(c), sign)
		}
	}
}

func (ff *foreignForms) add(c plan.Curve, sign unit.Watts) {
	f := newForm(c.Sums(), c.Rules)
	if ff.sums == nil {
		ff.sums = make(map[Form]*Sum)
	}
	if ff.sums[f] == nil {
		ff.sums[f] = new(Sum)
	}
	if ff.sums[f].add(c, sign); ff.sums[f].Total == 0 {
		delete(ff.sums, f)
	}
}

// LargestLeftover returns a size of curve that covers what is in force of any one earlier product. [Totals.Leftovers] can be
// less: a home with curves of two products counts there only by its watts, though one may be a step on a line (promise 5).
func (l *Ledger) LargestLeftover(present contract.Product) unit.Watts {
	largest, anyForm := l.Leftovers(present), l.forms.unstated.Needs(contract.Droop)
	for f, sum := range l.forms.sums {
		largest = max(largest, sum.Needs(contract.Product{Shape: f.Shape})+anyForm)
	}
	return largest
}

// LeftoversByForm divides [Totals.Leftovers], in a fixed order. Any form may have anyForm more, even one that is not listed.
func (l *Ledger) LeftoversByForm(present contract.Product) (all []Leftover, anyForm unit.Watts) {
	note := func(f Form, sum *Sum) {
		if sum.Total > 0 {
			all = append(all, Leftover{f, sum.Needs(contract.Product{Shape: f.Shape})})
		}
	}
	other := plan.Step + plan.Line - present.Shape
	note(newForm(other, l.rules), &l.ByShape[other])
	for f, sum := range l.forms.sums {
		note(f, sum)
	}
	slices.SortFunc(all, func(a, b Leftover) int { return a.Form.compare(b.Form) })
	return all, l.forms.unstated.Needs(contract.Droop)
}
