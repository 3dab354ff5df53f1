package history

import (
	"fmt"
	"math"
	"time"

	"prearm/protocol/unit"
)

// Time is true time, in nanoseconds since 1970: one reading of the machine's
// wall clock, carried on by its monotonic clock. No simulated skew, drift or
// jump touches it.
type Time int64

// At converts the standard library's time.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// A Run is what the world did, written by whoever ran it.
type Run struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Zero is the scenario's time zero. Histories start before it, and may go
	// on after Zero plus Duration.
	Zero     Time          `json:"zero"`
	Duration time.Duration `json:"duration_ns"`

	Droop   bool          `json:"droop"`
	Lease   time.Duration `json:"lease_ns"`
	Sustain time.Duration `json:"sustain_ns"`
	// SlowRestore says that load has 75 s to come back after any release.
	SlowRestore bool     `json:"slow_restore,omitempty"`
	Regions     []Region `json:"regions"`
	// Products, if given, are each region's, in place of Droop.
	Products []Product `json:"products,omitempty"`
	// Changes are the later contracts, in order.
	Changes []Change `json:"changes,omitempty"`
	// Moves are in order.
	Moves []Move `json:"moves,omitempty"`
	// Continuous is nil unless such a product was sold.
	Continuous *Continuous `json:"continuous,omitempty"`

	// Frequency is the grid's, as points joined by straight lines. It is constant before the first and
	// after the last.
	Frequency []Point `json:"frequency"`
	NoiseHz   float64 `json:"noise_hz"`
	// RTT is the median round trip; zero is a perfect network.
	RTT time.Duration `json:"rtt_ns"`

	Faults []Fault `json:"faults"`
	// Reboots says that a node which a fault stops comes back with a new monotonic clock.
	Reboots bool   `json:"reboots,omitempty"`
	Nodes   []Node `json:"nodes"`
	// Theft is nil unless a node was stolen.
	Theft *Theft `json:"theft,omitempty"`
}

// A Region is a part of the fleet, after any scaling.
type Region struct {
	Name    string     `json:"name"`
	Devices int        `json:"devices"`
	Share   unit.Watts `json:"share_w"`
	// Cover is the percentage of its share that it may take on for others; 25 if absent.
	Cover *int `json:"cover_percent,omitempty"`
	// Group names the regions for which it may do so.
	Group string `json:"group,omitempty"`
}

// CoverPercent returns Cover, or the default.
func (r Region) CoverPercent() int {
	if r.Cover == nil {
		return 25
	}
	return *r.Cover
}

// A Change is a contract that fell due at a time since Zero.
type Change struct {
	At     time.Duration `json:"at_ns"`
	Droop  bool          `json:"droop"`
	Shares []unit.Watts  `json:"shares_w"` // in the order of the regions
	// StoodDown names the regions whose shares are still sold, and are 0 here only because they are disarmed.
	StoodDown []string `json:"stood_down,omitempty"`
	// Products are as in [Run].
	Products []Product `json:"products,omitempty"`
	// Taken is when the API confirmed a standing contract, which the operator began to set at At. It is
	// zero for a booked block, and for a contract that was never confirmed.
	Taken time.Duration `json:"taken_ns,omitempty"`
}

// A Product is the part of a product's definition that homes must keep to.
type Product struct {
	Trigger       float64 `json:"trigger_hz"`
	Full          float64 `json:"full_hz,omitempty"`
	Release       float64 `json:"release_hz"`
	Manner        string  `json:"manner"`
	Endurance     float64 `json:"endurance_s,omitempty"`
	BatteriesOnly bool    `json:"batteries_only,omitempty"`
	FullWithin    float64 `json:"full_within_s,omitempty"`
}

// Rises reports whether the fleet answers rises in frequency: its trigger is over the nominal 50 or 60 Hz.
func (r *Run) Rises() bool { return len(r.Products) > 0 && math.Mod(r.Products[0].Trigger, 10) < 5 }

// A Move says that a device's plans after some version are another region's.
type Move struct {
	Device uint64 `json:"device"`
	After  uint64 `json:"after"`
	Region int    `json:"region"` // its place in Run.Regions
	// Asked, unless zero, is when the operator first asked for the move, since Zero.
	Asked time.Duration `json:"asked_ns,omitempty"`
}

// A Point is the true frequency at a time since Zero.
type Point struct {
	At time.Duration `json:"at_ns"`
	Hz float64       `json:"hz"`
}

// A Fault is one that was applied, with the times at which it really was.
type Fault struct {
	Do     string `json:"do"` // as in the scenario
	From   Time   `json:"from"`
	Until  Time   `json:"until,omitempty"`  // zero if it was never undone
	Nodes  []int  `json:"nodes,omitempty"`  // as resolved
	Region string `json:"region,omitempty"` // empty for all

	// These are as in the scenario, for the faults that take them.
	By    time.Duration `json:"by_ns,omitempty"`
	Hz    float64       `json:"hz,omitempty"`
	Age   time.Duration `json:"age_ns,omitempty"`
	Share float64       `json:"share,omitempty"`
	Lose  string        `json:"lose,omitempty"`

	PacketsPerS int `json:"packets_per_s,omitempty"`
}

// A Node is what one node used, summed over its restarts.
type Node struct {
	CPUSeconds float64 `json:"cpu_s"`
	PeakRSSMB  float64 `json:"peak_rss_mb"`
	// Stops has the reason for each time that the node exited when no fault had stopped it.
	Stops []string `json:"stops,omitempty"`
}

// WriteRun writes run.json.
func WriteRun(folder Folder, run Run) error { return writeJSON(folder, "run.json", run) }

// ReadRun reads what WriteRun wrote.
func ReadRun(folder Folder) (Run, error) { return readJSON[Run](folder, "run.json") }

// A Host is one process that played devices. It played the frequency by the
// same clock that dates its lanes.
type Host struct {
	Index int `json:"index"`
	Lanes int `json:"lanes"`
	// Late says that its devices were enrolled during the run, before they were introduced.
	Late bool `json:"late,omitempty"`
	// GivesNotes says that its devices give notes with their reports, and that its lanes record each true baseline.
	GivesNotes bool `json:"gives_notes,omitempty"`
	// Lag is the most that it ran behind true time, from Zero on.
	Lag time.Duration `json:"lag_ns"`
	// Queued is the longest that a packet or a write waited in the host. No promise allows for it.
	Queued time.Duration `json:"queued_ns,omitempty"`
	// Offset is the host's clock minus the runner's, give or take Uncertainty. Both are zero on the
	// runner's machine.
	Offset      time.Duration `json:"offset_ns"`
	Uncertainty time.Duration `json:"uncertainty_ns"`
}

// WriteHost writes a host's file, once its lanes are closed.
func WriteHost(folder Folder, host Host) error {
	return writeJSON(folder, fmt.Sprintf("host-%04d.json", host.Index), host)
}

// ReadHosts reads every host's file.
func ReadHosts(folder Folder) ([]Host, error) {
	names, err := folder.Match("host-*.json")
	if err != nil {
		return nil, err
	}
	hosts := make([]Host, len(names))
	for i, name := range names {
		if hosts[i], err = readJSON[Host](folder, name); err != nil {
			return nil, err
		}
	}
	return hosts, nil
}

// A Call is one question to the API about capacity, and its answer.
type Call struct {
	Start Time   `json:"start"` // read before asking
	End   Time   `json:"end"`   // read after the answer
	Node  int    `json:"node"`
	Error string `json:"error,omitempty"`
	// Armed is the fleet's reported capacity.
	Armed unit.Watts `json:"armed_w,omitempty"`
	// Regions is empty if the call failed.
	Regions []Capacity `json:"regions,omitempty"`
}

// Capacity is what the API said of one region.
type Capacity struct {
	Region string     `json:"region"`
	Armed  unit.Watts `json:"armed_w"`
	// Borrowed is the region's published loans: what it covers for others.
	Borrowed unit.Watts `json:"borrowed_w,omitempty"`
	// LoansUnknown says that it gave no figure for its loans, as it is relearning its plans.
	LoansUnknown bool       `json:"loans_unknown,omitempty"`
	Lent         unit.Watts `json:"lent_w,omitempty"`
	// Offered is what its devices said that they could deliver.
	Offered unit.Watts `json:"offered_w,omitempty"`
	// Partial says that the answer reported one of the region's shards as lacking.
	Partial bool `json:"partial,omitempty"`
	// These are what it had armed of a continuous product, and what it might have in force, with its loans.
	ContinuousArmed unit.Watts `json:"continuous_armed_w,omitempty"`
	ContinuousRoom  unit.Watts `json:"continuous_room_w,omitempty"`
}

// WriteCalls writes calls.json. Calls may overlap, and be in any order.
func WriteCalls(folder Folder, calls []Call) error { return writeJSON(folder, "calls.json", calls) }

// ReadCalls reads what WriteCalls wrote.
func ReadCalls(folder Folder) ([]Call, error) { return readJSON[[]Call](folder, "calls.json") }
