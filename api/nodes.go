package api

import (
	"cmp"
	"fmt"
	"time"

	"prearm/api/topology"
)

// A JoinRequest is a node that is to join the cluster.
type JoinRequest struct {
	topology.Site
	Cluster  string `json:"cluster" doc:"The cluster's id, as the authority that will make the node's identity has it."`
	Replaces string `json:"replaces,omitempty" doc:"The name of a dead node, which is shut out for good. Addresses left empty are its own, and so is the zone."`
	Stolen   bool   `json:"stolen,omitempty" doc:"The node that is replaced may still be running."`
}

// Describes reports whether a site has the request's name, and each address and zone that the request gives.
func (r JoinRequest) Describes(s topology.Site) bool {
	return s == topology.Site{
		Name: r.Name, Zone: cmp.Or(r.Zone, s.Zone),
		Mesh: cmp.Or(r.Mesh, s.Mesh), Gateway: cmp.Or(r.Gateway, s.Gateway), API: cmp.Or(r.API, s.API),
	}
}

// An Admission answers a JoinRequest. The authority makes the new node's identity from it.
type Admission struct {
	Node     topology.NodeID   `json:"node"`
	Topology topology.Topology `json:"topology"`
	Format   int               `json:"format,omitempty" doc:"The cluster's. It is left out in format 1."`
}

// A Decision is the operator's instruction to replicas that are waiting at their start for other
// nodes: go on without them. It must be sent to every node.
type Decision struct {
	Stopped    []string  `json:"stopped,omitempty" doc:"Nodes that are certainly not running, and are not to be waited for."`
	AcceptLoss bool      `json:"accept_loss,omitempty" doc:"Go on from the best log left, even if something saved is lost."`
	Members    []int     `json:"members,omitzero" doc:"The ids of the cluster's nodes. With accept_loss, a node whose disk is empty takes its fleet config from any two of them. Such a node refuses a decision that names none."`
	Time       time.Time `json:"time" doc:"The cluster's time, which names the decision: send each node the same."`
	Stolen     []int     `json:"stolen,omitempty" doc:"The ids of nodes whose theft the loss may forget. They count as stopped, and are refused until this node restarts, so replace them at once."`
}

// PossibleGap says what a decision can lose that no node can see, if anything.
func (d Decision) PossibleGap() string {
	if len(d.Stopped) == 0 || d.AcceptLoss {
		return ""
	}
	return fmt.Sprintf("there is a possible gap: a disk that was put back from an older copy cannot be seen to be old, and if %d or more of the running nodes' disks were, "+
		"confirmed changes and saved reports may be lost", max(3-len(d.Stopped), 1))
}

// DecisionResult lists the nodes that heard a Decision.
type DecisionResult struct {
	Nodes       []string `json:"nodes"`
	PossibleGap string   `json:"possible_gap,omitempty" doc:"What the decision can lose that no node can see."`
}

// BackupFinished returns the text of the audit log's entry for the backup with the given digest.
func BackupFinished(digest string) string { return "finished the backup whose digest is " + digest }

// A Skip names a log entry that a group cannot apply.
type Skip struct {
	Group string `json:"group" doc:"As prearm status names it: fleet, or such as shard-1."`
	Index uint64 `json:"index" minimum:"1"`
}

// An EarlierBackup is the one that an incremental backup follows. Both fields are in the seal.json of its zip file.
type EarlierBackup struct {
	Digest string `json:"digest" pattern:"^[0-9a-f]{64}$"`
	Reach  string `json:"reach" doc:"How far its history goes. If that is of another cluster or epoch, the new backup is a full one."`
}
