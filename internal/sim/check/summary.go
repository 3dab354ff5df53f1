package check

// A Summary is the verdict on a run, and its summary.json. internal/sim/check/README.md
// says how each figure is worked out.
type Summary struct {
	Name    string `json:"name"`
	Devices int    `json:"devices"`
	// Liars and FaultySensors are among the devices.
	Liars         int      `json:"liars"`
	FaultySensors int      `json:"faulty_sensors"`
	Promises      Promises `json:"promises"`
	// Counts says that the measured waits are valid: no promise was broken, and every region's
	// deliverable power stayed at 97% or within one device of it.
	Counts bool `json:"waits_count"`
	// Shortfalls is broken where a region fell under that by more, or for longer, than running responses
	// forced, or where the API did not show it.
	Shortfalls Tally `json:"shortfalls"`
	// Unforced has every breach of the first kind.
	Unforced []Shortfall `json:"-"`

	ActMS   Spread   `json:"act_ms"`
	Storms  []Storm  `json:"storms"`
	Dips    []Dip    `json:"dips"`
	Regions []Region `json:"regions"`
	Fleet   Fleet    `json:"fleet"`
	// InForceMax is the most that the fleet's plans in force came to, as a part of the contract.
	InForceMax float64 `json:"in_force_max"`

	// LapsedDevices had power and a way to the cluster when a lease ran out.
	LapsedDevices int `json:"lapsed_devices"`
	// UnleasedAtEnd counts the devices that have power and a connection when the history
	// ends, but no valid plan.
	UnleasedAtEnd int `json:"unleased_at_end"`
	// UnsavedAtEnd counts those with power and a connection, and a report that they have
	// not been told is saved.
	UnsavedAtEnd int `json:"unsaved_at_end"`

	Events          int `json:"events"`
	Records         int `json:"records"`
	MissingRecords  int `json:"missing_records"`
	UnplacedRecords int `json:"unplaced_records"`
	// StrayReports counts the reports that the API lists as being in no record.
	StrayReports int         `json:"stray_reports"`
	Statements   []Statement `json:"statements"`

	// RestoreRateMax is the fastest that load came back on a 10 s mean, as a
	// part of the contract a second, once frequency was back above 49.8 Hz.
	RestoreRateMax float64 `json:"restore_rate_max"`
	// These are like RestoreRateMax but at any frequency, so they include the way up the droop line.
	// The second counts only switched loads.
	ReturnRateMax         float64 `json:"return_rate_max"`
	SwitchedReturnRateMax float64 `json:"switched_return_rate_max"`
	// FallMax is the most that delivery fell in one second, as a part of the contract, at steady
	// frequency or after a release.
	FallMax float64 `json:"fall_max"`
	// SwitchesMax is the most often that one switched load was shed in one activation.
	SwitchesMax int `json:"switches_max"`
	// FalseTrips are activations that began with the true frequency clear of 49.8 Hz.
	FalseTrips int `json:"false_trips"`
	// Duty is, for batteries and for switched loads, a home's share as a fraction of what it could
	// have delivered.
	Duty map[string]Duty `json:"duty"`

	Recoveries []Recovery `json:"recoveries"`
	Changes    []Change   `json:"changes,omitempty"`
	// Continuous is nil unless such a product was sold. Its breaches are among Promises.
	Continuous *Continuous `json:"continuous,omitempty"`

	Nodes        []Node  `json:"nodes"`
	HostLagMSMax float64 `json:"host_lag_ms_max"`
	// HostQueueMSMax is the longest that a packet or a write waited in a host.
	HostQueueMSMax float64 `json:"host_queue_ms_max,omitempty"`

	Series Series `json:"-"`
}

// Promises has one tally for each check.
type Promises struct {
	Act        Tally `json:"act"`
	Lease      Tally `json:"lease"`
	Capacity   Tally `json:"capacity"`
	Version    Tally `json:"version"`
	Saved      Tally `json:"saved"`
	Settlement Tally `json:"settlement"`
	Overshoot  Tally `json:"overshoot"`
	Owner      Tally `json:"owner"`
	Contained  Tally `json:"contained"`
	Envelope   Tally `json:"envelope"`
	Energy     Tally `json:"energy"`
	// Confirmed has the breaches of the ceiling that would be none if each change's lease were counted from its confirmation.
	Confirmed Tally `json:"confirmed"`
}

// A Shortfall is an unbroken time in which a region was shorter than anything forced.
type Shortfall struct {
	Region     string
	FromS, ToS float64
	// MostW is the furthest that it was under 97% of its share, less one device.
	MostW float64
	Text  string
}

// A Tally counts the cases of one promise, with the first few broken ones.
type Tally struct {
	Checked  int      `json:"checked"`
	Broken   int      `json:"broken"`
	Examples []string `json:"examples,omitempty"`
	// Unjudged counts the cases that could not be judged, or only in part, by the reason.
	Unjudged map[string]int `json:"unjudged,omitempty"`
}

// A Statement compares one event's settled energy with what its honest homes truly delivered.
type Statement struct {
	AtS        float64 `json:"at_s"`
	SettledJ   float64 `json:"settled_j"`
	DeliveredJ float64 `json:"delivered_j"`
	// UnknownJ is the part of DeliveredJ that no statement could hold, for the reasons that
	// Promises.Energy.Unjudged gives.
	UnknownJ float64 `json:"unknown_j"`
	// CappedJ is what homes gave beyond DeliveredJ, in activations that outlasted any sound sensor's.
	CappedJ float64 `json:"capped_j,omitzero"`
}

// A Spread describes times in milliseconds. Where a rank falls on a device
// that never finished, the time is Never.
type Spread struct {
	P50  Millis `json:"p50"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p999"`
	Max  Millis `json:"max"`
}

// A Storm is the fleet's re-arming after one release.
type Storm struct {
	AtS        float64 `json:"at_s"`
	Devices    int     `json:"devices"`
	Unfinished int     `json:"unfinished"`
	WaitMS     Spread  `json:"wait_ms"`
	SavedMS    Spread  `json:"saved_ms"`
	// UnhinderedMSMax is the longest that a device waited on end with no fault in force.
	UnhinderedMSMax Millis `json:"unhindered_ms_max"`
	// PacketsPerDevice is a mean, and includes resends.
	PacketsPerDevice Packets `json:"packets_per_device"`
	// Groups has the waits of each region, of the "chatty" and the "quiet", of the "connected" and of
	// those "cut_off" at some time while they waited, and of those whose curve was "changed" or "unchanged".
	Groups []Group `json:"groups"`
	// Quantiles are the waits at 0%, 0.1% and so on to 100%, for a plot.
	Quantiles []Millis `json:"-"`
}

// Packets are counted at the home, so those that it sent include any that were then lost.
type Packets struct {
	Sent     float64 `json:"sent"`
	Received float64 `json:"received"`
}

// A Group is some of a storm's devices.
type Group struct {
	Name    string `json:"name"`
	Devices int    `json:"devices"`
	WaitMS  Spread `json:"wait_ms"`
}

// A Dip is what the fleet delivered in one event.
type Dip struct {
	AtS     float64 `json:"at_s"`
	NadirHz float64 `json:"nadir_hz"`
	// ReportedMW is the API's last whole answer before the crossing.
	ReportedMW float64 `json:"reported_mw"`
	PeakMW     float64 `json:"peak_mw"`
	// Delivery is the least that was delivered, as a part of what ReportedMW
	// owed, while the frequency had been clearly low for a second. It is absent
	// if it never was.
	Delivery *float64 `json:"delivery,omitempty"`
	// OfContract is the least that was delivered, as a part of the contract, while
	// all of it had been owed for a second. ReportedMin is the least that was reported in the dip.
	OfContract  *float64 `json:"of_contract,omitempty"`
	ReportedMin *float64 `json:"reported_min,omitempty"`
	// TrackingError is, under droop, the furthest that delivery strayed from
	// the line over the second before, as a part of ReportedMW.
	TrackingError *float64 `json:"tracking_error,omitempty"`
	OnPlan        int      `json:"on_plan"`
	OnFallback    int      `json:"on_fallback"`
}

// A Region's figures are parts of its own share.
type Region struct {
	Name           string  `json:"name"`
	MW             float64 `json:"mw"`
	DeliverableMin float64 `json:"deliverable_min"`
	ReportedMin    float64 `json:"reported_min"`
	ReportedEnd    float64 `json:"reported_end"`
	InForceMax     float64 `json:"in_force_max"`
	BorrowedMax    float64 `json:"borrowed_max"`
	DeliverableEnd float64 `json:"deliverable_end"`
	// DeviceRating is the rating of its largest device, which is the tolerance on its other figures.
	DeviceRating float64 `json:"device_rating"`
	// LiarsRating is the sum of its liars' ratings. Liars may take shares and deliver nothing (promise 8).
	LiarsRating float64 `json:"liars_rating,omitempty"`
}

// Fleet has the whole fleet's figures, as parts of the contract, with no time left out.
type Fleet struct {
	// DeliverableMin is the fleet's reserve. Fallbacks do not count.
	DeliverableMin    float64 `json:"deliverable_min"`
	DeliverableMinAtS float64 `json:"deliverable_min_at_s"`
	InForceMax        float64 `json:"in_force_max"`
	// FreshSMax is the longest time from a release until a new dip would add 97%
	// of the contract. FreshUnfinished counts the releases after which the next
	// dip or the run's end came first; each of those counts until then.
	FreshSMax       float64 `json:"fresh_s_max"`
	FreshUnfinished int     `json:"fresh_unfinished"`
}

// Duty is a spread over homes, each a part from 0 to 1.
type Duty struct {
	Homes int     `json:"homes"`
	P10   float64 `json:"p10"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
}

// A Recovery tells how the fleet came through one fault.
type Recovery struct {
	Do     string  `json:"do"`
	AtS    float64 `json:"at_s"`
	Region string  `json:"region,omitempty"`
	// ReportedMS runs until every region that the fault concerns is reported at
	// 97% again: from the healing of a cut, and otherwise from the fault.
	ReportedMS Millis `json:"reported_ms"`
	// Cut is set for a cut region.
	Cut *CutRecovery `json:"cut,omitempty"`
}

// A CutRecovery tells what became of a region that was cut off.
type CutRecovery struct {
	// ZeroMS runs from the cut to the last answer that reported any capacity.
	ZeroMS Millis `json:"zero_ms"`
	// PlanMS and SavedMS run from the healing until each device held a valid
	// plan, and had been told that all its reports were saved.
	PlanMS  Spread `json:"plan_ms"`
	SavedMS Spread `json:"saved_ms"`
	// FleetMin is the least that the whole fleet could deliver during the cut,
	// and FleetEnd what it could just before the healing, as parts of the contract.
	FleetMin float64 `json:"fleet_min"`
	FleetEnd float64 `json:"fleet_end"`
	// FleetReportedMin is the least part that a complete answer reported during the cut, or 1 if that is less.
	FleetReportedMin float64 `json:"fleet_reported_min"`
	// CoverableEnd is the part that the other regions' offers and covers then allowed.
	CoverableEnd float64 `json:"coverable_end"`
}

// A Change tells how a new contract came into force. Both times run from when
// it fell due, and are Never if a lease was not enough.
type Change struct {
	AtS float64 `json:"at_s"`
	// WithinMS runs until the plans in force kept to its ceiling, and FilledMS
	// until every region could deliver 97% of its new share.
	WithinMS Millis `json:"within_ms"`
	FilledMS Millis `json:"filled_ms"`
}

// A Node is what one node used.
type Node struct {
	CPUSeconds float64 `json:"cpu_s"`
	PeakRSSMB  float64 `json:"peak_rss_mb"`
}

// Series are the run's curves for plotting, at most about 2,000 samples each.
// Sample i is at i times StepS seconds.
type Series struct {
	StepS   float64
	Hz      []float64
	Waiting []float64 // devices between their release and being re-armed
	Fleet   PowerSeries
	Regions []PowerSeries // in the order of Summary.Regions
}

// PowerSeries are in megawatts. Reported is the last answer that had arrived.
type PowerSeries struct {
	Reported, Borrowed, Deliverable, InForce, Delivered []float64
}

// LargestRating returns the largest device's rating, as a part of all the regions' shares.
func (s *Summary) LargestRating() float64 {
	var largest, shares float64
	for _, r := range s.Regions {
		largest = max(largest, r.DeviceRating*r.MW)
		shares += r.MW
	}
	return largest / shares
}
