// Package health has the rules that turn what a node can see of the cluster into warnings.
// Those about the reserve are in package reserve.
package health

import (
	"cmp"
	"fmt"
	"slices"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/unit"
)

// Warnings is a list that rules add to.
type Warnings []api.Warning

// Add adds a warning, whose message is formatted as by fmt.Sprintf.
func (w *Warnings) Add(code, severity, region, remedy, format string, args ...any) {
	*w = append(*w, api.Warning{Code: code, Severity: severity, Region: region, Message: fmt.Sprintf(format, args...), Remedy: remedy})
}

// About names the subject of the warning that was added last. Each subject has an alarm of its own.
func (w Warnings) About(subject string) { w[len(w)-1].Subject = subject }

// WorstFirst sorts the list, and returns it.
func (w Warnings) WorstFirst() []api.Warning {
	order := []string{api.Critical, api.Degraded, api.Notice}
	slices.SortStableFunc(w, func(a, b api.Warning) int {
		return cmp.Compare(slices.Index(order, a.Severity), slices.Index(order, b.Severity))
	})
	return w
}

// A Node is what one node says of itself, beyond what the API shows.
type Node struct {
	Homes Homes
	// DiskFree is the room left for its data folder, in bytes, or nil if that is not known.
	DiskFree *uint64
	// Empty says that it has no fleet config.
	Empty bool
}

// Nodes are those that answered.
type Nodes map[topology.NodeID]Node

// Facts are all that the cluster's warnings are worked out from.
type Facts struct {
	Cluster *api.Cluster
	Config  *fleet.Config
	Nodes   Nodes
	Shards  Shards
	// LowDisk is how few free bytes are worth a warning at once.
	LowDisk uint64
}

// Warnings returns them all, but for the meter's.
func (f Facts) Warnings() []api.Warning {
	now := unit.FromTime(f.Cluster.Time)
	return slices.Concat[Warnings](
		OfGroups(f.Cluster),
		homeWarnings(f.Config, f.Nodes, f.Shards, now),
		directoryWarnings(f.Config),
		emptyDiskWarnings(f.Config, f.Nodes),
		roomWarnings(f),
		barWarnings(f.Config),
		unconfirmedWarnings(f.Config),
		tokenWarnings(f.Config.Tokens, now),
	).WorstFirst()
}
