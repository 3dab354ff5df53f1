package node

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/node/apiserver"
	"prearm/internal/sys/version"
)

const (
	methodSurvey = "node.survey"

	// askWithin is how long one slow node may hold up a question to all.
	askWithin = time.Second
)

// A status is what one node says of itself.
type status struct {
	apiserver.NodeStatus
	// Seated is the version of the fleet config whose seats it holds.
	Seated uint64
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

// ask sends a request, as JSON, to several nodes, and returns the replies that came.
func (n *Node) ask(ctx context.Context, nodes []mesh.NodeID, method string, request any) map[mesh.NodeID][]byte {
	text, err := json.Marshal(request)
	if err != nil {
		panic(err) // every request is plain data
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	replies := make(map[mesh.NodeID][]byte)
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range nodes {
		calls.Go(func() {
			if reply, err := n.mesh.Call(ctx, id, method, text); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[id] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

func (n *Node) survey(ctx context.Context) map[mesh.NodeID]apiserver.NodeStatus {
	survey := make(map[mesh.NodeID]apiserver.NodeStatus)
	for id, r := range n.statuses(ctx) {
		survey[id] = r.NodeStatus
	}
	return survey
}

// statuses returns the status of every node within reach, this one too.
func (n *Node) statuses(ctx context.Context) map[mesh.NodeID]status {
	statuses := make(map[mesh.NodeID]status)
	for id, reply := range n.ask(ctx, n.reachable(), methodSurvey, nil) {
		var r status
		if json.Unmarshal(reply, &r) == nil {
			statuses[id] = r
		}
	}
	return statuses
}

func (n *Node) answerSurvey(context.Context, mesh.NodeID, []byte) ([]byte, error) {
	seated := n.seated.Load().Version // first, so that no seat reported is from before it
	own := apiserver.NodeStatus{Version: version.String(), NewestFormat: n.cfg.Build.Newest().Number, Seats: n.host.Status(), Clocks: n.mesh.Clocks()}
	return json.Marshal(status{own, seated})
}

// Decide gives the authority's decision to this node's seats. No node passes a
// decision on, or a stolen one could have the others accept a loss.
//
// The note for the audit log needs the very quorum that the decision is to
// bring back, so it waits until then.
func (n *Node) Decide(d multiraft.Decision, note fleet.Command) {
	n.log.Warn("the operator has decided", "stopped", d.Stopped, "accept_loss", d.AcceptLoss)
	n.fleetServer.NoteWhenLeading(note)
	n.host.Decide(d)
}
