// Package directive is what the fleet group tells a shard. An [Assignment] is a standing state, of which only the newest counts.
// An [Order] is a single change, and each must be obeyed in its turn.
package directive

import (
	"cmp"
	"time"

	"prearm/internal/core/earnings"
	"prearm/internal/core/handover"
	"prearm/internal/core/planner"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An Assignment is what the fleet group asks of a shard. The shard follows the last one that it
// committed, so it goes on working while the fleet group is unavailable.
type Assignment struct {
	_ struct{} `cbor:",toarray"`

	// Revision rises, from 1, with every change; an older assignment is ignored.
	Revision uint64
	// Epoch rises after a restore or an accepted loss. The shard then forgets
	// its loans, and raises no share until it has relearned its plans.
	Epoch uint64
	// Hold says that some shard has yet to relearn its plans, and that no shard may raise
	// a share until it has.
	Hold bool
	// LastRestore is the epoch that the last restore or recovery began. It stays, since a shard may first hear of a later one.
	LastRestore uint64
	// LongestLease bounds the lease of any plan that the shard may have forgotten. It is zero once no shard has such a plan left.
	LongestLease time.Duration
	// Loss is the number of the shard's newest loss for which an epoch has begun.
	Loss uint64
	// LastTheft rises when a stolen node is shut out. Every home that can reach
	// the cluster then does so within ReturnTimeout.
	LastTheft     uint64
	ReturnTimeout time.Duration
	// ThiefsLease, after a theft, is the longest lease that homes would have taken from the thief.
	ThiefsLease time.Duration
	// SlowRestore is the envelope's.
	SlowRestore bool
	Widening    Widening
	Test        Test
	Months      earnings.MonthOffsets
	// Band is the fleet's, and FirstBand that of a home which has taken no widening.
	Band, FirstBand plan.Band
	// Terms are its region's.
	Terms contract.Terms
	// Mixed says that other regions sell other products.
	Mixed bool
	// Group is its region's. It lends and borrows only within that.
	Group string
	// Share is the shard's part of its region's share, before any loans.
	Share unit.Watts
	// Cover is the most that the shard may borrow, as a percentage of Share.
	Cover int
	// Staggered gives half of the devices a shorter lease: see handover.Staggered.
	Staggered bool
	// Awaiting says that its region is due more than it has been ordered, once other shards have shrunk.
	Awaiting bool
	// Split says that its region has other shards, to which its part of the share can pass.
	Split bool
	// Yielding says that other regions wait for what its region has given up.
	Yielding bool
	// Withheld is the part of Share that is not to be filled in a dip, since a shrinking region's responses give that much.
	Withheld unit.Watts
	// ShrinksAt, unless zero, is when the schedule takes something from its region that others wait for. It is
	// set from a lease before, until each home has had time for a plan that fits.
	ShrinksAt unit.UTC
	// Falling is the part of Share that backs no fallbacks: the most that the schedule takes in the next two leases, so
	// that they come down beforehand, and room for those that its region's other shards still hold.
	Falling unit.Watts
	// Leeway is what a change of product has taken from Share, if no other share is to grow into it.
	Leeway unit.Watts
	// Resale, during a change of product, is its share under the earlier one and the share that is due. FleetResale is the
	// same for the whole fleet, or for the shard alone where regions sell different products.
	Resale, FleetResale planner.Resale
	// Kept is what the shard may have in force beyond Share, but not in its present product, which other regions
	// still hold. TurnedAt is then when that product became due, in place of TurnedFrom.
	Kept       unit.Watts
	TurnedAt   unit.UTC
	TurnedFrom contract.Product
	// Devices, unless zero, is how many the shard was founded for. It sizes the fallbacks in their credentials.
	Devices int
	Outlook Outlook
	// Continuous is nil unless the envelope names a continuous product. It changes within a revision.
	Continuous *Continuous `json:",omitempty"`
}

// Later reports whether o is of a later epoch or revision than old.
func (o Assignment) Later(old Assignment) bool {
	return cmp.Or(cmp.Compare(o.Epoch, old.Epoch), cmp.Compare(o.Revision, old.Revision)) > 0
}

// Supersedes reports whether o is newer than old. Within one revision, the share and the product follow the
// schedule, which the fleet group has yet to act on.
func (o Assignment) Supersedes(old Assignment) bool {
	if plansEnded := o.LongestLease == 0 && old.LongestLease != 0; plansEnded && o.Revision != 0 && !old.Later(o) {
		return true
	}
	rescheduled := o.Share != old.Share || o.Terms.Product != old.Terms.Product || o.Band != old.Band || o.Widening.Sustain != old.Widening.Sustain ||
		o.Mixed != old.Mixed || o.Awaiting != old.Awaiting || o.Yielding != old.Yielding || o.ShrinksAt != old.ShrinksAt || o.Falling != old.Falling || o.Leeway != old.Leeway || o.Kept != old.Kept ||
		o.Resale != old.Resale || o.FleetResale != old.FleetResale || o.Outlook != old.Outlook || !o.Continuous.equal(old.Continuous)
	return o.Revision != 0 && (o.Later(old) || !old.Later(o) && rescheduled)
}

// FallbackBudget returns what the shard's fallbacks should add up to.
func (a *Assignment) FallbackBudget() unit.Watts {
	return min(a.Share.Percent(a.Terms.Fallback), max(a.Share-a.Falling, 0).Percent(contract.FallbackPercent))
}

// ShutsOutOldAgents reports whether they get no share under the assignment.
func (o *Assignment) ShutsOutOldAgents() bool {
	return !admission.OldAgentServes(o.Terms.Product, o.Band)
}

// WithoutWarrants leaves out the bytes that only homes need, since summaries go to every node, many times a second.
func (a Assignment) WithoutWarrants() Assignment {
	a.Widening.Signed, a.Test.Signed = "", ""
	return a
}

// Period returns the mean time between check-ins. It is shorter if leases are, so that no fewer fit into one.
func (a *Assignment) Period(now unit.UTC) time.Duration {
	if a.ShrinksAt == 0 {
		return a.Terms.CheckIn
	}
	return min(a.Terms.CheckIn, (max(0, a.ShrinksAt.Sub(now))+handover.LeastAfterBlock(a.Terms))/contract.LeastCheckIns)
}
