package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Budget is what a shard is to arm.
type Budget struct {
	Product contract.Product
	Target  unit.Watts
	// Limit sizes the ceiling. It is over Target while a loan is on its way
	// back, and zero while no share may be raised at all.
	Limit unit.Watts
	// OtherProducts is the part of Target that was lent under another product. It counts as watts, but the lender may
	// still need it for curves of this one.
	OtherProducts unit.Watts
	// Kept is the part of Target that only an earlier product's curves may use, until other regions have let go of this one.
	// MostEarlier is how much of that product may be renewed for homes that are at rest.
	Kept, MostEarlier unit.Watts
	// Lacking is what it has sold beyond Target, and is not ordered because an earlier product's responses hold that room.
	// The plans make up for it as far as the ceiling allows.
	Lacking unit.Watts
	// Split says that other shards of its region take over what its own homes cannot give of a new product.
	Split bool
	// Beside is how far an earlier product's curves may take the watts in force over the ceiling.
	Beside unit.Watts
	// Overdraft says when that room ends, if a lease could outlast it.
	Overdraft ledger.Overdraft
	// Change, unless zero, is a change of product whose earlier plans may still be in force.
	Change Change
	// Spill is what a dip would get beside this shard's plans, for which they are to leave room in the buyer's tolerance.
	Spill unit.Watts
	// Lending says that the shard cannot fill its target, and would lend the rest.
	Lending bool
	// Gathering says that over a tenth of its homes hold no plan, as when a region is new or comes back from a cut.
	Gathering bool
	// HasLent says that some of its share is with other shards.
	HasLent bool
	// HandingOver says that a hand-over is under way in its market.
	HandingOver bool
	// FillCeiling asks for plans nearly up to the ceiling, or to the most that the buyer pays for in full, because much of the fleet's
	// ceiling is held by plans that a new dip could not count on, or the product wants a surplus.
	FillCeiling bool
	// SensorMargin is room under the ceiling that is kept for the responses of unreachable homes with faulty sensors.
	SensorMargin unit.Watts
	// Largest is the largest rating among the shard's homes.
	Largest unit.Watts
	// headroom is [ledger.Totals.PlannedHeadroom], with the device that is being decided.
	headroom unit.Watts
	// margin is what the plans leave free besides, in case their loads come to draw more.
	margin unit.Watts
	// Over says that the ceiling is over Target, and must shrink.
	Over bool
	// Yielding says that others wait for its responses to come within the buyer's tolerance.
	Yielding bool
	// Stuck is then [ledger.Totals.Stuck], with what a stolen node may have left in force. Plans are cut to make up for it.
	Stuck unit.Watts
	// RecentResponses is the most that [ledger.Totals.Responses] has been in the last few seconds.
	RecentResponses unit.Watts
}

// sold returns what the buyer expects of the shard.
func (b Budget) sold() unit.Watts { return b.Target + b.Lacking }

// repaying reports whether a loan is on its way back.
func (b Budget) repaying() bool { return b.Limit > b.Target }
