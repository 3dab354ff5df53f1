package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An Action is a kind of fault.
type Action string

// The faults that strike nodes.
const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	Wipe     Action = "wipe"
	Rollback Action = "rollback"
	Isolate  Action = "isolate"
	Clock    Action = "clock"
	Starve   Action = "starve"
	Throttle Action = "throttle"
	Upgrade  Action = "upgrade"
)

// The faults that strike devices. The hosts play these.
const (
	CutRegion       Action = "cut_region"
	RebootDevices   Action = "reboot_devices"
	RollbackDevices Action = "rollback_devices"
)

// The faults of the reference meter and the operator. The observer plays these.
const (
	Meter       Action = "meter"
	RebootMeter Action = "reboot_meter"
	Meddle      Action = "meddle"
)

// OnNodes reports whether the fault strikes nodes rather than devices, the meter or the operator.
func (a Action) OnNodes() bool {
	return a != CutRegion && !a.OnMeter() && a != Meddle && !a.CutsPower()
}

// OnMeter reports whether the fault strikes the reference meter.
func (a Action) OnMeter() bool { return a == Meter || a == RebootMeter }

// CutsPower reports whether the fault switches devices off.
func (a Action) CutsPower() bool { return a == RebootDevices || a == RollbackDevices }

// A Fault is one thing that breaks.
type Fault struct {
	At   time.Duration `yaml:"at"`
	Do   Action        `yaml:"do"`
	Node Targets       `yaml:"node,omitempty"`
	// Age is how old the data folder or the device's disk is that a rollback puts back.
	Age time.Duration `yaml:"age,omitempty"`
	// OneWay makes an isolation lose only what the named nodes send.
	OneWay bool `yaml:"one_way,omitempty"`
	// By is how far a node's wall clock jumps, or how far the meter's clock is wrong.
	By time.Duration `yaml:"by,omitempty"`
	// Hz is what a faulty meter reads. With neither this nor By, the meter is dead.
	Hz float64 `yaml:"hz,omitempty"`
	// Region is empty if a reboot draws from the whole fleet.
	Region string `yaml:"region,omitempty"`
	// Lose makes a region's cut lose only one direction. It is empty if the cut loses both.
	Lose Direction `yaml:"lose,omitempty"`
	// Share is the fraction of a node's cores that it loses, or of the devices that lose power or are
	// cut off. A cut with no share strikes its whole region.
	Share float64 `yaml:"share,omitempty"`
	// PacketsPerS is the rate of a throttled node's link.
	PacketsPerS int `yaml:"packets_per_s,omitempty"`
	// For is nil if the fault is never undone.
	For *time.Duration `yaml:"for,omitempty"`
}

// A Direction is one of the two ways between homes and nodes.
type Direction string

// Requests go from homes to nodes, and replies come back.
const (
	Requests Direction = "requests"
	Replies  Direction = "replies"
)

// Never is a time later than any run ends, small enough that adding to it does not overflow.
const Never time.Duration = 1 << 62

// Until returns when the fault is undone, or Never. Devices that are rolled
// back always reboot: at once, unless For keeps them off.
func (f Fault) Until() time.Duration {
	switch {
	case f.For != nil:
		return f.At + *f.For
	case f.Do == RollbackDevices:
		return f.At
	default:
		return Never
	}
}

// Uses reports whether the scenario has a fault of that kind.
func (s *Scenario) Uses(do Action) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == do })
}

// LimitsPackets reports whether any node's link ever has a limit.
func (s *Scenario) LimitsPackets() bool { return len(s.Cluster.PacketsPerS) > 0 || s.Uses(Throttle) }

// Active reports whether the fault holds at time t.
func (f Fault) Active(t time.Duration) bool { return f.At <= t && t < f.Until() }

// A Target is a node's number, Any, All, "leader:" and a region, or "zone:" and a number.
type Target string

// The targets that name no particular node.
const (
	Any Target = "any"
	All Target = "all"
)

const (
	leaderPrefix = "leader:"
	zonePrefix   = "zone:"
)

// Number returns the target for node n.
func Number(n int) Target { return Target(strconv.Itoa(n)) }

// LeaderOf returns the target for whichever node serves the region's first device.
func LeaderOf(region string) Target { return Target(leaderPrefix + region) }

// Number returns the node that t names by its number.
func (t Target) Number() (int, bool) {
	n, err := strconv.Atoi(string(t))
	return n, err == nil
}

// Leader returns the region whose leader t names.
func (t Target) Leader() (region string, ok bool) {
	return strings.CutPrefix(string(t), leaderPrefix)
}

// InZone returns the target for all the nodes of a zone.
func InZone(zone int) Target { return Target(zonePrefix + strconv.Itoa(zone)) }

// Zone returns the zone whose nodes t names.
func (t Target) Zone() (zone int, ok bool) {
	number, ok := strings.CutPrefix(string(t), zonePrefix)
	zone, err := strconv.Atoi(number)
	return zone, ok && err == nil
}

// Targets is one target or a list of them.
type Targets []Target

// UnmarshalYAML takes a target with or without a list round it.
func (ts *Targets) UnmarshalYAML(unmarshal func(any) error) error {
	var value any
	if err := unmarshal(&value); err != nil {
		return err
	}
	list, ok := value.([]any)
	if !ok {
		list = []any{value}
	}
	*ts = nil
	for _, v := range list {
		*ts = append(*ts, Target(fmt.Sprint(v)))
	}
	return nil
}

// MarshalYAML writes numbers as numbers, and a lone target without a list.
func (ts Targets) MarshalYAML() (any, error) {
	list := make([]any, len(ts))
	for i, t := range ts {
		list[i] = string(t)
		if n, ok := t.Number(); ok {
			list[i] = n
		}
	}
	if len(list) == 1 {
		return list[0], nil
	}
	return list, nil
}
