package api

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Capacity is the reserve as one node read it, during one call.
type Capacity struct {
	Time    time.Time        `json:"time" doc:"When the reading began, by the cluster's clock."`
	Node    int              `json:"node" doc:"The node that read it."`
	Product contract.Product `json:"product" doc:"The product that is sold now, in every region that has no other."`
	Change  *Change          `json:"change,omitempty" doc:"Present while a change of contract rolls out."`

	RelearningUntil time.Time `json:"relearning_until,omitzero" doc:"After a restore or a loss, no share rises before this time, when the last forgotten plan has ended."`

	Fleet    Reserve        `json:"fleet"`
	Regions  []Region       `json:"regions"`
	Shards   []ShardReading `json:"shards"`
	Loans    []Loan         `json:"loans"`
	Warnings []Warning      `json:"warnings"`

	Continuous *ContinuousReserve `json:"continuous,omitempty" doc:"Present if the envelope names a continuous product. It is in no other figure."`
}

// A Region is one region's part of the reserve.
type Region struct {
	Name    string           `json:"name"`
	Product contract.Product `json:"product"`
	Curve   Levels           `json:"curve" doc:"That product's frequencies."`
	Reserve

	StoodDown bool `json:"stood_down,omitempty" doc:"An operator has taken it out of service."`

	Sustain  Seconds        `json:"sustain_s,omitempty" doc:"The time for which its homes size their offers now."`
	Lasting  []LastingOffer `json:"lasting,omitempty" doc:"How much of offered_w is known to last for each of some longer times, in order."`
	Unstated unit.Watts     `json:"unstated_w,omitempty" doc:"The part of offered_w that is from homes which do not say how long it would last. It is not in lasting."`

	Equipment []EquipmentGroup `json:"equipment,omitempty" doc:"What its homes offer, by kind and size. It includes those whose equipment cannot serve its product, and so is not in offered_w."`
	Slow      *SlowBatteries   `json:"slow_batteries,omitempty" doc:"Present if it has any. They are in neither lasting nor unstated_w."`

	Managed Managed `json:"managed,omitzero" doc:"Its batteries that get ready for a sale, if it has any."`
}

// A LastingOffer is the part of a region's offer that would be left under a sustain time.
type LastingOffer struct {
	Sustain        Seconds    `json:"sustain_s"`
	Offered        unit.Watts `json:"offered_w"`
	OfferedByLoads unit.Watts `json:"offered_by_loads_w,omitempty"`
	WithNotice     unit.Watts `json:"with_notice_w,omitempty" doc:"How much more its managed batteries would offer for that time, to a sale that was booked in time."`
}

// OfferFor is OfferUnder, for the product's own endurance, or else for the present sustain time.
func (r Region) OfferFor(p contract.Product) unit.Watts {
	return r.OfferUnder(contract.Terms{}.Under(p))
}

// sizedFor returns the time for which the region's offers are sized, or zero if an earlier node has not said.
func (r Region) sizedFor() time.Duration { return cmp.Or(r.Sustain.Duration(), r.Product.Endurance) }

// Outlasted reports whether some terms last longer than the region's offers are sized for.
func (r Region) Outlasted(t contract.Terms) bool {
	return r.sizedFor() != 0 && t.Sustain > r.sizedFor()
}

// OfferUnder returns what the region is known to be able to deliver of a product, for a sustain time. Basic
// devices' offers are not summed apart, so each is taken to be the region's mean.
func (r Region) OfferUnder(t contract.Terms) unit.Watts {
	p := t.Product
	if r.Slow != nil {
		prompt, slow := r.bySpeed(p)
		return prompt.OfferUnder(t) + slow.OfferUnder(t)
	}
	loads := r.admittedLoads(p)
	// Of the loads that the product turns away, any may be among those that last.
	suited := func(all, byLoads unit.Watts) unit.Watts {
		if admission.BatteriesOnly(p) {
			return all - byLoads
		}
		return max(all-min(byLoads, max(r.OfferedByLoads-loads, 0))-r.Unsellable, 0)
	}
	offered := suited(r.Offered, r.OfferedByLoads) + max(loads-r.OfferedByLoads, 0)
	if d := r.Devices; r.LosesOldAgents(p) {
		offered = max(offered-r.Unstated, 0) // no old agent says how long it lasts
	} else if d.Basic > 0 && r.Product.Basic() && !p.Basic() {
		offered = offered * unit.Watts(d.Leased-d.Basic) / unit.Watts(max(d.Leased, 1))
	}
	if !r.Outlasted(t) {
		return offered
	}
	// Of a home that does not say, only the energy that it now offers is known.
	lasts := unit.Watts(float64(max(suited(r.Unstated, r.OfferedByLoads), 0)) * r.sizedFor().Seconds() / t.Sustain.Seconds())
	if i := slices.IndexFunc(r.Lasting, func(l LastingOffer) bool { return l.Sustain.Duration() >= t.Sustain }); i >= 0 {
		lasts += suited(r.Lasting[i].Offered, r.Lasting[i].OfferedByLoads)
	}
	return min(offered, lasts)
}

// LosesOldAgents reports whether the region counts on agents that could not serve a product.
func (r Region) LosesOldAgents(p contract.Product) bool {
	band := r.Product.Rules.Band()
	return r.Devices.OldAgents > 0 && admission.OldAgentServes(r.Product, band) && !admission.OldAgentServes(p, max(band, p.Rules.Band()))
}

// OfferUnderLongerLease is OfferUnder, if the lease grows by a margin. A battery may feed its house until its lease ends,
// which costs its offer no more than a sustain time that is longer by as much. Only homes that say how long they last are charged for it.
func (r Region) OfferUnderLongerLease(t contract.Terms, margin time.Duration) unit.Watts {
	if r.Slow != nil {
		prompt, slow := r.bySpeed(t.Product)
		return prompt.OfferUnderLongerLease(t, margin) + slow.OfferUnderLongerLease(t, margin)
	}
	longer := t
	longer.Sustain += margin
	lost := max(r.stated(t.Sustain)-r.stated(longer.Sustain), 0)
	return max(r.OfferUnder(t)-lost, r.OfferUnder(longer))
}

// stated estimates what the homes that say how long they last would offer for a time. Between
// the times that they speak of, and after the last, an offer falls as a store of energy would.
func (r Region) stated(sustain time.Duration) unit.Watts {
	from, offered := r.sizedFor(), r.Offered-r.Unstated
	if from == 0 || sustain <= from {
		return offered
	}
	for _, l := range r.Lasting {
		if to := l.Sustain.Duration(); to >= sustain {
			part := (1 - from.Seconds()/sustain.Seconds()) / (1 - from.Seconds()/to.Seconds())
			return offered - unit.Watts(part*float64(offered-l.Offered))
		} else if to > from {
			from, offered = to, l.Offered
		}
	}
	return unit.Watts(float64(offered) * from.Seconds() / sustain.Seconds())
}

// A Reserve is the sum over some shards: a region's, or the whole fleet's. Its shares and loans cover
// all of them. Its other figures cover only the shards that answered.
type Reserve struct {
	Share      unit.Watts `json:"share_w" doc:"What the contract asks for, without stood_down_w. With the warning contract_proposed, it is the lesser of the recorded contract and the proposed one."`
	Ordered    unit.Watts `json:"ordered_w" doc:"The share that shards are ordered to fill now. During a change it is the lesser of the old and the new."`
	ShareLimit unit.Watts `json:"share_limit_w" doc:"The share that bounds the plans in force. During a change it is still the old one."`

	StoodDownSales unit.Watts `json:"stood_down_w,omitempty" doc:"What is sold for now in regions that are stood down. The buyer is owed share_w plus this."`

	Armed     unit.Watts `json:"armed_w" doc:"The floor: what is surely armed for the product that is sold. Under static, that is the floor at the trigger. A shard that was not heard adds nothing."`
	Ceiling   unit.Watts `json:"ceiling_w" doc:"What might respond."`
	Shortfall unit.Watts `json:"shortfall_w" doc:"How far armed_w is below share_w plus stood_down_w, or below the recorded contract while a smaller one is proposed."`
	Planned   unit.Watts `json:"planned_w" doc:"The newest plans sent, acknowledged or not."`
	Offered   unit.Watts `json:"offered_w" doc:"What devices say they could deliver."`
	Fallbacks unit.Watts `json:"fallbacks_w" doc:"Every enrolled device's fallback."`
	Exposed   unit.Watts `json:"exposed_w" doc:"The fallbacks of devices that may hold no plan."`
	Overdue   unit.Watts `json:"overdue_w" doc:"The part of the ceiling that is with devices which have missed two check-ins."`

	Lapsed      unit.Watts `json:"lapsed_w,omitempty" doc:"The part of exposed_w whose devices have had a plan, and whose leases have ended. Plans leave room for it in the buyer's tolerance, down to 97.3% of the share."`
	AssumedIdle unit.Watts `json:"assumed_idle_w,omitempty" doc:"The last plans of silent devices, which have left ceiling_w because other homes saw no dip. If the silent ones saw one, they may be giving this too."`
	Unmargined  unit.Watts `json:"unmargined_w,omitempty" doc:"How far a dip could pass 105%, if loads that have never been seen over their ratings all came to draw 5% more. It is zero unless that room is needed to stay armed."`

	ArmedEarlier   unit.Watts `json:"armed_earlier_w,omitempty" doc:"During a change of product, or to a longer sustain time, what is surely armed by earlier plans. It is no part of armed_w."`
	OfferedByLoads unit.Watts `json:"offered_by_loads_w,omitempty" doc:"The part of offered_w that is not from batteries."`
	Unsellable     unit.Watts `json:"unsellable_w,omitempty" doc:"The part of offered_w that is from loads too far under their ratings. Each takes its rating in the ceiling, so a share over the rest would be armed to under 97%."`

	ArmedCurve   []unit.Watts `json:"armed_curve_w" doc:"The floor just under 49.80 Hz, at 49.79 Hz, and so on down to 49.50 Hz. Under another product, the 31 levels run from its own trigger to its full power."`
	CeilingCurve []unit.Watts `json:"ceiling_curve_w" doc:"The ceiling at the same frequencies."`

	Lent        unit.Watts `json:"lent_w" nullable:"true" doc:"Budget that other regions cover. It is null with loans_unknown."`
	Borrowed    unit.Watts `json:"borrowed_w" nullable:"true" doc:"Budget covered for other regions. It is null with loans_unknown."`
	BorrowLimit unit.Watts `json:"borrow_limit_w" doc:"The most that the contract lets it cover for other regions."`

	LoansUnknown bool `json:"loans_unknown,omitempty" doc:"The loans were forgotten in a new epoch, and plans that rest on them may still be in force."`
	LoansAtMost  bool `json:"loans_at_most,omitempty" doc:"One of its loans is unknown, so lent_w and borrowed_w are only the most that they can be."`

	Devices Headcount `json:"devices"`
	Reports uint64    `json:"reports" doc:"Activation reports ever saved."`

	Silent    int        `json:"silent_shards" doc:"Shards that answered, but have heard hardly any of their devices for most of a check-in period, or whose plans fail to reach over a third of them."`
	Unknown   int        `json:"unknown_shards" doc:"Shards that were not heard."`
	LastKnown *LastKnown `json:"last_known,omitempty" doc:"What the unheard shards last said, if this node knows. It is in no other figure."`
}

// Sold returns what the buyer is owed. To stand a region down cancels no sale.
func (r Reserve) Sold() unit.Watts { return r.Share + r.StoodDownSales }

// A Headcount sorts devices by what the ledger knows of them.
type Headcount struct {
	Enrolled      int `json:"enrolled"`
	Leased        int `json:"leased" doc:"Surely hold a valid plan."`
	Armed         int `json:"armed" doc:"Leased, with a share."`
	Fallback      int `json:"fallback" doc:"May be on their fallback: enrolled and not leased."`
	Pending       int `json:"pending" doc:"Were sent new terms, and have not yet acknowledged them."`
	Responding    int `json:"responding" doc:"Last said that they see a dip, for a product that their shard sells, or that they are responding."`
	Suspect       int `json:"suspect" doc:"Have broken a bound in the last hour, and are not suspended."`
	Suspended     int `json:"suspended"`
	Basic         int `json:"basic,omitempty" doc:"Leased, and have sent no telemetry. They follow only the basic protocol, and so serve only static and droop."`
	OldAgents     int `json:"old_agents,omitempty" doc:"Leased, and run an agent of release 0.1.0. They serve only static, and only while the envelope allows no shallower product."`
	EarlierAgents int `json:"earlier_agents,omitempty" doc:"Leased, and run an agent of release 0.2.0. They play no prequalification test, and are not counted on for a turn to a longer product."`
}

// LastKnown holds the last figures from shards that did not answer. They are not added to the current ones.
type LastKnown struct {
	Age     Seconds    `json:"age_s" doc:"Of the oldest."`
	Armed   unit.Watts `json:"armed_w"`
	Ceiling unit.Watts `json:"ceiling_w"`
	Devices Headcount  `json:"devices"`
}

// A ShardReading is what one shard added to a Capacity.
type ShardReading struct {
	ID       checkin.ShardID `json:"id"`
	Region   string          `json:"region"`
	Heard    bool            `json:"heard"`
	Learning bool            `json:"learning,omitempty" doc:"Restored from a backup, and waiting for forgotten plans to expire."`
	Ordered  unit.Watts      `json:"ordered_w"`
	Armed    unit.Watts      `json:"armed_w"`
	Ceiling  unit.Watts      `json:"ceiling_w"`
	Devices  Headcount       `json:"devices"`

	LastKnown *LastKnown `json:"last_known,omitempty"`
}

// A Loan is budget that one region covers for another.
type Loan struct {
	Lender   string     `json:"lender" doc:"The region that cannot fill its share."`
	Borrower string     `json:"borrower" doc:"The region that covers for it."`
	Watts    unit.Watts `json:"w" doc:"The larger of the two sides' accounts."`
	Unknown  bool       `json:"unknown,omitempty" doc:"The borrower's cover has shrunk, and it has not said how much of this it took before that. Then w is only the most that it can have."`
}

// A Change is a new contract that is being rolled out. Shares that fall are lowered first. Shares that
// rise are raised only once every shard has done that.
type Change struct {
	Since   time.Time         `json:"since"`
	Waiting []checkin.ShardID `json:"waiting_for_shards"`
}

// The severities of a Warning.
const (
	Notice   = "notice"
	Degraded = "warning"
	Critical = "critical"
)

// A Warning is something that an operator should know, and what to do about it.
type Warning struct {
	Code     string `json:"code" doc:"Stable, for programs."`
	Severity string `json:"severity" enum:"notice,warning,critical"`
	Region   string `json:"region,omitempty"`
	Subject  string `json:"subject,omitempty" doc:"The node, group, zone or token, where several can have the same warning."`
	Message  string `json:"message"`
	Remedy   string `json:"remedy"`
}

// Seconds is a duration, written in JSON as a number of seconds.
type Seconds float64

// InSeconds converts d.
func InSeconds(d time.Duration) Seconds { return Seconds(d.Seconds()) }

// Duration converts s, to the nearest millisecond.
func (s Seconds) Duration() time.Duration {
	return time.Duration(float64(s) * float64(time.Second)).Round(time.Millisecond)
}

// reserveJSON is a Reserve as it is sent, with no figure for loans that are unknown.
type reserveJSON struct {
	reserveFields
	Lent     *unit.Watts `json:"lent_w"`
	Borrowed *unit.Watts `json:"borrowed_w"`
}

type reserveFields Reserve

func (r Reserve) asSent() reserveJSON {
	if r.LoansUnknown {
		return reserveJSON{reserveFields: reserveFields(r)}
	}
	return reserveJSON{reserveFields(r), &r.Lent, &r.Borrowed}
}

// MarshalJSON writes null for loans that are unknown.
func (r Reserve) MarshalJSON() ([]byte, error) { return json.Marshal(r.asSent()) }

// MarshalJSON adds the fields that the embedded Reserve's method would leave out.
func (r Region) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Name    string           `json:"name"`
		Product contract.Product `json:"product"`
		Curve   Levels           `json:"curve"`
		reserveJSON
		StoodDown bool           `json:"stood_down,omitempty"`
		Sustain   Seconds        `json:"sustain_s,omitempty"`
		Lasting   []LastingOffer `json:"lasting,omitempty"`
		Unstated  unit.Watts     `json:"unstated_w,omitempty"`

		Equipment []EquipmentGroup `json:"equipment,omitempty"`
		Slow      *SlowBatteries   `json:"slow_batteries,omitempty"`
		Managed   Managed          `json:"managed,omitzero"`
	}{r.Name, r.Product, r.Curve, r.asSent(), r.StoodDown, r.Sustain, r.Lasting, r.Unstated, r.Equipment, r.Slow, r.Managed})
}
