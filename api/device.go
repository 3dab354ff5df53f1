package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// MaxEnrolment is the most devices that one request may enrol.
const MaxEnrolment = 10_000

// An Applicant is a device to be enrolled. Its name and region fix its id.
type Applicant struct {
	Name      string            `json:"name"`
	Region    string            `json:"region"`
	Kind      checkin.Kind      `json:"kind" enum:"battery,water_heater,ev_charger"`
	Rating    unit.Watts        `json:"rating_w"`
	PublicKey checkin.PublicKey `json:"public_key" doc:"The public half of the X25519 key that the device made for itself."`
}

// Applications is a request to enrol devices.
type Applications struct {
	Devices     []Applicant                 `json:"devices"`
	Tags        map[string][]string         `json:"tags,omitempty" doc:"By name, the tags of the new devices. One that is already enrolled keeps its own."`
	Held        map[string]Curve            `json:"held_fallbacks,omitempty" doc:"By name, the fallbacks in the credentials that devices already hold, as after a restore. Each is enrolled with that one, or refused."`
	HeldIDs     map[string]checkin.DeviceID `json:"held_ids,omitempty" doc:"By name, the ids in those credentials. Without them, a device in a region that has split may be given another."`
	HeldRatings map[string]unit.Watts       `json:"held_ratings_w,omitempty" doc:"By name, the ratings in those credentials, where they are higher than the rows'. Records are capped by the higher."`
	AllNew      map[string]int              `json:"all_new,omitempty" doc:"In a dry run of part of a list: the sum of new, over all of its parts. The run fails unless there is room for them all."`
}

// An Enrolment answers Applications, in their order.
type Enrolment struct {
	Devices []Credential   `json:"devices"`
	New     map[string]int `json:"new,omitempty" doc:"In a dry run: how many of the devices each region lacks."`
}

// A TermsRequest names enrolled devices.
type TermsRequest struct {
	Devices []checkin.DeviceID `json:"devices"`
}

// DeviceTerms are the parts of credentials that the cluster chose, and what it has enrolled. A client
// asks a second node for them, so that it need not trust the node that enrolled the devices.
type DeviceTerms struct {
	Lease     Seconds     `json:"lease_s"`
	Sustain   Seconds     `json:"sustain_s"`
	Fallbacks []Curve     `json:"fallbacks" doc:"In the order of the request."`
	Enrolled  []Applicant `json:"enrolled" doc:"What the roster holds of each, in the same order."`
}

// A Credential is all that a device is given at enrolment. It holds no secret.
type Credential struct {
	ID checkin.DeviceID `json:"id"`
	Applicant
	Authority     checkin.PublicKey `json:"authority" doc:"The key that signs the directory of nodes."`
	Serial        uint64            `json:"directory_serial" doc:"That of the oldest directory to believe."`
	Fallback      Curve             `json:"fallback"`
	Envelope      Envelope          `json:"envelope"`
	FallbackLimit unit.Watts        `json:"fallback_limit_w,omitempty" doc:"A fallback that comes with a plan may be as large as this, or as the envelope's."`
	Lease         Seconds           `json:"lease_s"`
	Sustain       Seconds           `json:"sustain_s"`
	Gateways      []string          `json:"gateways" doc:"UDP addresses of some nodes."`
	HTTPS         []string          `json:"https,omitempty" doc:"API addresses of the same nodes, for where UDP is blocked."`
}

// An Envelope is the most that any server can ask of a device, besides its rating.
type Envelope struct {
	Side     plan.Side       `json:"side,omitempty" enum:"low,high" doc:"high in a fleet that answers a rise in frequency."`
	Trigger  unit.Millihertz `json:"trigger_mhz" doc:"The highest frequency at which a response may start. On the high side it is mirrored about nominal, as the device sees it."`
	Fallback unit.Watts      `json:"fallback_w"`
	Lease    Seconds         `json:"lease_s"`
	Hold     Seconds         `json:"hold_s" doc:"The longest that a response may run: the longest sustain time of a plan, and 45 s more."`
	Silence  Seconds         `json:"silence_s" doc:"The longest that the device may be told to stay away."`
	Jump     plan.Version    `json:"version_jump" doc:"How far versions may rise at once."`

	LeastSustain Seconds `json:"least_sustain_s" doc:"The shortest sustain time of a plan."`
	Timed        Seconds `json:"timed_s,omitempty" doc:"The longest that a response may be made to last whatever frequency does."`
	SlowRestore  bool    `json:"slow_restore,omitempty" doc:"After a release, load comes back over 75 s and not 45."`

	Continuous plan.ContinuousProduct `json:"continuous,omitempty" doc:"The continuous product that a battery may be asked for. Only a widening names one."`
}

// EnvelopeOf returns a fleet's envelope, for a device with the given fallback.
func EnvelopeOf(e plan.Envelope, fallback plan.Curve) Envelope {
	return Envelope{
		Side: e.Side, Trigger: e.Trigger, Fallback: fallback.Watts, Jump: e.Jump, SlowRestore: e.SlowRestore, Timed: InSeconds(e.Timed),
		Lease: InSeconds(e.Lease), Hold: InSeconds(e.Hold), Silence: InSeconds(e.Silence), LeastSustain: InSeconds(e.LeastSustain),
		Continuous: e.Continuous,
	}
}

// Plan returns the envelope as a device holds it.
func (e Envelope) Plan() plan.Envelope {
	return plan.Envelope{
		Side: e.Side, Trigger: e.Trigger, Fallback: e.Fallback, Jump: e.Jump, SlowRestore: e.SlowRestore, Timed: e.Timed.Duration(),
		Lease: e.Lease.Duration(), Hold: e.Hold.Duration(), Silence: e.Silence.Duration(), LeastSustain: e.LeastSustain.Duration(),
		Continuous: e.Continuous,
	}
}

// Limits returns the envelope of a device that takes the fallback which comes with each plan.
func (c *Credential) Limits() plan.Envelope {
	e := c.Envelope.Plan()
	e.Fallback = max(e.Fallback, c.FallbackLimit)
	return e
}

// Handshake returns the configuration for a [handshake.Client], from the credential and the device's own key.
func (c *Credential) Handshake(key handshake.DeviceKey) *handshake.Config {
	return &handshake.Config{Device: c.ID, Key: key, Authority: c.Authority, Serial: c.Serial, Gateways: c.Addresses()}
}

// Addresses returns the gateways at which the device is to start.
func (c *Credential) Addresses() []*directory.Node {
	gateways := make([]*directory.Node, len(c.Gateways))
	for i, udp := range c.Gateways {
		gateways[i] = &directory.Node{UDP: udp}
		if len(c.HTTPS) > 0 { // behind a tunnel there may be fewer
			gateways[i].HTTPS = c.HTTPS[i%len(c.HTTPS)]
		}
	}
	return gateways
}

// A Curve is the power owed at each frequency.
type Curve struct {
	Watts unit.Watts `json:"w"`
	Shape string     `json:"shape" enum:"step,line"`
	Level plan.Level `json:"level" doc:"Where a step rises, in tens of millihertz below 49.8 Hz; or, with levels, in thirtieths of the way from its trigger to its full power."`

	Levels Levels `json:"levels,omitzero" doc:"Given unless the product is static or droop."`
}

// CurveOf returns a curve as the API shows it.
func CurveOf(c plan.Curve) Curve { return CurveOn(plan.Low, c) }

// CurveOn is CurveOf, in a fleet of the given side.
func CurveOn(side plan.Side, c plan.Curve) Curve {
	shown := Curve{Watts: c.Watts, Shape: "step", Level: c.Level}
	if c.Shape == plan.Line {
		shown = Curve{Watts: c.Watts, Shape: "line"}
	}
	if c.Rules != (plan.Rules{}) || side == plan.High {
		shown.Levels = LevelsOf(side, c.Sums(), c.Rules)
	}
	return shown
}

// Plan returns a fallback as a device holds it.
func (c Curve) Plan() plan.Curve {
	if c.Shape == "line" {
		return plan.Curve{Shape: plan.Line}.WithWatts(c.Watts)
	}
	return plan.Curve{Level: c.Level}.WithWatts(c.Watts)
}

// String gives the curve in words, with its own product's frequencies.
func (c Curve) String() string {
	switch l := c.Levels; {
	case l == Levels{} || c.Watts == 0:
		return c.Plan().String()
	case c.Shape == "line":
		return fmt.Sprintf("%d W on a line from %.3f Hz to %.3f Hz", c.Watts, l.Trigger, l.Full)
	default:
		return fmt.Sprintf("%d W from %.3f Hz", c.Watts, l.Trigger+(l.Full-l.Trigger)*float64(c.Level)/float64(plan.Deepest))
	}
}

// A Device is what the cluster knows of one device.
type Device struct {
	ID checkin.DeviceID `json:"id"`
	Applicant
	State      string    `json:"state" enum:"new,armed,standby,responding,fallback,suspended,removed,revoked" doc:"A device on standby holds a plan with no share."`
	Cause      string    `json:"cause,omitempty" enum:"opted_out,empty,idle,needed,equipment_fault,no_readings,export_limit,controlled,settling,over_rating,unstated,never_heard,unheard,deaf,restarting,false_response,suspended,unsuited,old_agent,too_slow" doc:"Why it adds nothing to the offer, if it does not."`
	Why        string    `json:"why,omitempty" doc:"The cause, in words."`
	Program    string    `json:"program,omitempty" doc:"The software that it says it runs, with its version."`
	FullWithin Seconds   `json:"full_within_s,omitempty" doc:"How long it says that it takes from a crossing to full power, if that is over a second."`
	SensorLag  Seconds   `json:"sensor_lag_s,omitempty" doc:"How far it says that its readings of frequency are behind the grid."`
	Tags       []string  `json:"tags,omitempty" doc:"The operator's own, to search by."`
	Fallback   Curve     `json:"fallback"`
	Enrolled   time.Time `json:"enrolled"`
	Revoked    time.Time `json:"revoked,omitzero"`
	Heard      time.Time `json:"heard,omitzero"`

	MovingTo   string       `json:"moving_to,omitempty" doc:"The region that it is on its way to."`
	MovedAfter plan.Version `json:"moved_after_version,omitempty" doc:"If it has been moved: the last plan that its previous region granted."`

	RevocationSigned bool `json:"revocation_signed,omitempty" doc:"It is told at its next check-in that it was revoked. A revoked device without this follows its fallback: revoke it again."`

	Offer     unit.Watts           `json:"offer_w"`
	Held      *Plan                `json:"held,omitempty" doc:"The plan that it last acknowledged."`
	Sent      *Plan                `json:"sent,omitempty" doc:"The plan that it was last granted."`
	LeaseLeft Seconds              `json:"lease_left_s" doc:"How much longer the held plan is surely valid."`
	Armed     unit.Watts           `json:"armed_w"`
	Ceiling   unit.Watts           `json:"ceiling_w"`
	Saved     checkin.ReportNumber `json:"reports_saved"`
	Unproved  bool                 `json:"reports_unproved,omitempty" doc:"The last reports that came in its name could not be proved to be its own. They are neither saved nor paid, and it is asked for them again."`

	Continuous *ContinuousPlan `json:"continuous,omitempty" doc:"Present if it has lately offered the continuous product. It is in no other figure, nor in the state."`

	Breaches []string `json:"breaches,omitempty" doc:"The bounds that it has broken in the last hour: never_granted, false_response, over_rating, over_time, over_quota or over_count."`
}

// A Plan is a leased curve.
type Plan struct {
	Version plan.Version `json:"version"`
	Curve   Curve        `json:"curve"`
	Lease   Seconds      `json:"lease_s"`
	Sustain Seconds      `json:"sustain_s"`
}

// A DevicePage is part of the roster.
type DevicePage struct {
	Devices []Device `json:"devices"`
	Next    string   `json:"next,omitempty" doc:"Pass as after for the next page."`
	Matches int      `json:"matches" doc:"On all pages."`
	Skipped int      `json:"skipped" doc:"On the pages before this one."`
	Unknown int      `json:"unknown_shards,omitempty" doc:"Shards that the page does not need, and that were not heard. No count has their devices."`

	States map[string]int `json:"states,omitempty" doc:"How many devices are in each state, of those that match all but the state, the cause and unproved."`
	Causes []CauseTotal   `json:"causes,omitempty" doc:"Why some of those offer nothing, the largest first."`
}

// An Activation is one saved report.
type Activation struct {
	Device      checkin.DeviceID     `json:"device"`
	Number      checkin.ReportNumber `json:"number"`
	Event       uint64               `json:"event,omitempty" doc:"The event that it belongs to, if any."`
	Stray       string               `json:"stray,omitempty" enum:"several_events,no_event,merged,late,late_or_paid" doc:"Why it is in no statement: several events fit it, or none, or it sums several activations. A late one was saved, or could be placed, only after its statement was closed. If a new epoch has begun since, it is late_or_paid: the statement may hold it after all, if it was lost and sent again."`
	Version     plan.Version         `json:"plan_version" doc:"Zero for the fallback."`
	Curve       Curve                `json:"curve"`
	Crossing    time.Time            `json:"crossing,omitzero"`
	Baseline    unit.Watts           `json:"baseline_w"`
	ToFull      Seconds              `json:"to_full_s"`
	Duration    Seconds              `json:"duration_s"`
	Energy      float64              `json:"energy_j"`
	Merged      uint32               `json:"merged,omitempty" doc:"How many activations it sums, if its device had no room to keep them apart."`
	BaselineAge Seconds              `json:"baseline_age_s,omitempty" doc:"The longest that the baseline can have been measured before the first command. Left out if the device did not say."`
	Solar       bool                 `json:"solar_baseline,omitempty" doc:"Solar panels share the battery's meter, so a change of sunshine in the response is not measured."`
	WayBack     Seconds              `json:"way_back_s,omitempty" doc:"How long the equipment was to be held after the release. Its owner's page counts that time, and notes.way_back_j, as part of the response."`
	Notes       *Notes               `json:"notes,omitempty" doc:"Left out if the device gave none. Its way back is as planned at the release, even if another dip cut that short."`
}

const deviceLocation = "body.devices[%d]"

// DeviceFault says what is wrong with the i-th of some Applications.
func DeviceFault(i int, message string) Fault {
	return Fault{Location: fmt.Sprintf(deviceLocation, i), Message: message}
}

// Device returns the index that was given to [DeviceFault]. It returns false for any other fault.
func (f Fault) Device() (i int, ok bool) {
	_, err := fmt.Sscanf(f.Location, deviceLocation, &i)
	return i, err == nil
}

// MaxFaults is the most faults in one answer: enough to show what kind of thing is wrong with a file.
const MaxFaults = 20

// validDeviceName wants a letter or a digit first. Names go into CSV files, where a spreadsheet would
// run one that starts with "=" as a formula.
func validDeviceName(name string) bool {
	for i, c := range []byte(name) {
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !alphanumeric && (i == 0 || strings.IndexByte("_.:/@-", c) < 0) {
			return false
		}
	}
	return 1 <= len(name) && len(name) <= 64
}

// MinRating is the least rating that is enrolled. No home's equipment has so few watts, or so many kilowatts.
const MinRating unit.Watts = 100

// CheckApplicants returns the first faults of a list, for a fleet with the given regions.
func CheckApplicants(applicants []Applicant, regions []string) []Fault {
	var faults []Fault
	seen := make(map[string]bool, len(applicants))
	keyOwners := make(map[checkin.PublicKey]string, len(applicants))
	for i, a := range applicants {
		fault := func(format string, args ...any) {
			faults = append(faults, DeviceFault(i, fmt.Sprintf(format, args...)))
		}
		key := a.PublicKey.Canonical()
		switch {
		case !validDeviceName(a.Name):
			fault("name %q: use 1 to 64 letters, digits and _ . : / @ -, starting with a letter or digit", a.Name)
		case !slices.Contains(regions, a.Region):
			fault("unknown region %q: use one of %v", a.Region, regions)
		case a.Rating <= 0 || a.Rating > checkin.MaxWatts:
			fault("a rating of %d W: use %d to %d", a.Rating, MinRating, checkin.MaxWatts)
		case a.PublicKey == checkin.PublicKey{}:
			fault("%q has no public key: prearm device keygen makes one, on the device", a.Name)
		case key.HasLowOrder():
			fault("%q has a public key of low order, which keeps nothing secret: prearm device keygen makes a sound one, on the device", a.Name)
		case seen[a.Name]:
			fault("%q is listed twice: give each device its own name", a.Name)
		case keyOwners[key] != "":
			fault("%q has the same public key as %q: each device makes its own, with prearm device keygen", a.Name, keyOwners[key])
		case a.Rating < MinRating:
			fault("%q has a rating of %d W, which is too little: if %[2]d kW was meant, write %[2]d000", a.Name, a.Rating)
		default:
			seen[a.Name] = true
			keyOwners[key] = a.Name
		}
		if len(faults) == MaxFaults {
			break
		}
	}
	return faults
}
