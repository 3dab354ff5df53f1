package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
	"prearm/internal/node/apiserver"
	"prearm/internal/node/fleetserver"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/version"
)

var surveyMethod = rpc.JSON[struct{}, status]("node.survey")

// askTimeout is how long askEach waits for a slow node.
const askTimeout = time.Second

// surveyTimeout is how long an operator's survey waits for a node that is still heard, as one behind a full link is.
// The mesh gives up sooner on one that is silent. The whole answer must come within the 3 s that a client waits.
const surveyTimeout = 2 * time.Second

// A status is what one node says of itself.
type status struct {
	apiserver.NodeStatus
	// Seated is the edition of the fleet config whose seats the node has opened.
	Seated fleet.Edition
}

func (n *Node) reachable() []mesh.NodeID {
	var ids []mesh.NodeID
	for _, peer := range n.topology().Nodes {
		if n.mesh.Reachable(peer.ID) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// askEach puts a question to several nodes at once, and returns the answers that came.
func askEach[Q, A any](ctx context.Context, m *mesh.Mesh, nodes []mesh.NodeID, method rpc.Method[Q, A], question Q) map[mesh.NodeID]A {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return callEach(ctx, m, nodes, method, question)
}

// callEach is askEach with no deadline of its own.
func callEach[Q, A any](ctx context.Context, m *mesh.Mesh, nodes []mesh.NodeID, method rpc.Method[Q, A], question Q) map[mesh.NodeID]A {
	answers := make(map[mesh.NodeID]A)
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range nodes {
		calls.Go(func() {
			if answer, err := method.Call(ctx, m.Peer(id), question); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

func (n *Node) survey(ctx context.Context) map[mesh.NodeID]apiserver.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	survey := make(map[mesh.NodeID]apiserver.NodeStatus)
	for id, r := range callEach(ctx, n.mesh, n.reachable(), surveyMethod, struct{}{}) {
		survey[id] = r.NodeStatus
	}
	return survey
}

// congested reports whether a full link may be why a node has not answered. A storm can fill one before its node could say so.
func (n *Node) congested(id mesh.NodeID) bool {
	inStorm := n.shardServer.InDip() || n.inStorm() || n.host.Slow(n.self.ID)
	named := slices.ContainsFunc(n.host.NamedSlow(), func(slow multiraft.SlowNode) bool { return slow.ID == id })
	return n.mesh.Congested(id) || (inStorm || named) && n.mesh.Lag(id).Heard
}

// statuses returns the status of every node within reach, this one too.
func (n *Node) statuses(ctx context.Context) map[mesh.NodeID]status {
	return askEach(ctx, n.mesh, n.reachable(), surveyMethod, struct{}{})
}

func (n *Node) answerSurvey(context.Context, mesh.NodeID, struct{}) (status, error) {
	seated := n.seated.Load().Edition() // first, so that no seat reported is from before it
	own := apiserver.NodeStatus{Version: version.String(), NewestFormat: n.cfg.Build.Newest().Number, Seats: n.host.Status(), Clocks: n.mesh.Clocks()}
	own.Machine = n.machine()
	own.Empty = n.FleetConfig() == nil
	own.DiskFree = n.diskRoom()
	own.Homes = n.gateway.Homes()
	return status{own, seated}, nil
}

// Decide gives the authority's decision to this node's seats. No node passes a
// decision on, or a stolen one could have the others accept a loss.
//
// Writing the note to the audit log needs the quorum that the decision is meant to bring back, so the
// note waits until then.
func (n *Node) Decide(d multiraft.Decision, note fleetserver.Note) error {
	n.log.Warn("the operator has decided", "stopped", d.Stopped, "accept_loss", d.AcceptLoss)
	if err := n.fleetServer.NoteOnceQuorate(note); err != nil {
		return err
	}
	n.host.Decide(d)
	return nil
}

// ShutOut refuses some nodes until this one restarts, whatever its fleet config says.
func (n *Node) ShutOut(stolen []topology.NodeID) {
	for _, id := range stolen {
		n.mesh.SetPeers([]topology.Node{{ID: id, State: topology.Removed}})
	}
}

// loadNotes does not keep a node from starting for the sake of a line that others hold too.
func (n *Node) loadNotes() (notes []fleetserver.Note) {
	if err := nodedir.ReadJSON(n.folder.Disk, n.folder.Path(nodedir.NotesFile), &notes); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("could not read the decisions that wait for the audit log", "why", err)
		return nil
	}
	return notes
}

func (n *Node) saveNotes(notes []fleetserver.Note) error {
	return nodedir.Explain(nodedir.WriteSecret(n.folder.Disk, n.folder.Path(nodedir.NotesFile), notes))
}
