package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/agreement"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/format"
	"prearm/internal/core/shard"
	"prearm/internal/node/nodedir"
)

// FleetConfig returns the newest fleet config on this node's disk: nil, if the node has
// lost its disk and has yet to hear from a peer.
func (n *Node) FleetConfig() *fleet.Config {
	if c := n.fleetConfig.Load(); c.Version > 0 {
		return c
	}
	return nil
}

func (n *Node) topology() topology.Topology { return n.fleetConfig.Load().Topology }

// format returns the format that the cluster has committed to, as far as this node knows.
func (n *Node) format() *format.Format {
	committed, err := n.cfg.Build.Find(n.fleetConfig.Load().Format)
	if err != nil {
		return n.cfg.Build.Oldest() // its disk is empty; learn keeps no config that the build lacks
	}
	return committed
}

// knownConfig returns the newest fleet config that this node knows to be committed, though its disk may not have it yet.
// The API answers from it, so that a slow disk keeps no revoked token alive. It is nil while FleetConfig is.
func (n *Node) knownConfig() *fleet.Config {
	if n.FleetConfig() == nil {
		return nil
	}
	return n.known.Load().Config
}

// learn takes note of a committed fleet config, and has it stored, if it is newer than any that this node knows.
func (n *Node) learn(c *fleet.Config, proof []mesh.Signature) {
	if err := n.cfg.Build.Check(c.Format); err != nil {
		n.diskFault(fmt.Errorf("its cluster has been upgraded: %w", err))
		return
	}
	for old := n.known.Load(); c.Newer(old.Config); old = n.known.Load() {
		n.known.CompareAndSwap(old, &provenConfig{c, proof})
	}
	signal(n.configLearned)
}

// storeFleetConfigs adopts the newest known config, each time that there is one.
func (n *Node) storeFleetConfigs() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.configLearned:
			if known := n.known.Load(); known != n.proven.Load() {
				n.adopt(known)
			}
		}
	}
}

// adopt syncs a config before any seat acts on it, so that a seat which was taken from a node stays fenced after a crash.
func (n *Node) adopt(known *provenConfig) {
	c := known.Config
	if err := n.folder.SaveFleetConfig(c, known.proof...); err != nil {
		n.diskFault(nodedir.Explain(err))
		return
	}
	if old := n.fleetConfig.Swap(c); c.Forgeries > old.Forgeries {
		n.mesh.DisownMeter()
	}
	n.proven.Store(known)
	n.dialPeers()
	n.log.Info("took a new fleet config", "epoch", c.Epoch, "version", c.Version, "format", c.Format)
	signal(n.seatsChanged, n.configChanged, n.secretsChanged)
}

// signal wakes the readers of some channels that have room for one.
func signal(channels ...chan struct{}) {
	for _, changed := range channels {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

// noteApplied has the node offer a fleet config that its seat has applied.
func (n *Node) noteApplied(c *fleet.Config) {
	n.applied.Store(c)
	signal(n.configChanged)
}

func (n *Node) dialPeers() {
	nodes := slices.Clone(n.topology().Nodes)
	for i, peer := range nodes {
		nodes[i].Mesh = cmp.Or(n.cfg.Routes[peer.Name], peer.Mesh)
	}
	n.mesh.SetPeers(nodes)
}

// A provenConfig is a fleet config, and the signatures on which this node took it.
type provenConfig struct {
	*fleet.Config
	proof []mesh.Signature
}

// spreadFleetConfig offers each new fleet config to every node, this one too, and again to a peer that has
// restarted, since it may have lost its disk. So a node gets the newest config that any reachable
// peer holds, even if it has no seat in the fleet group, or that group has no leader.
func (n *Node) spreadFleetConfig() {
	var held, applied *signedOffer
	couriers := map[mesh.NodeID]chan []*signedOffer{} // one for each node, so that a slow one holds up no other
	ticker := time.NewTicker(mesh.PingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.configChanged:
		case <-ticker.C:
		}
		own := n.proven.Load()
		if own.Version == 0 {
			continue
		}
		held = n.renewOffer(held, own.Config, offer{Held: true, Proof: own.proof})
		current := []*signedOffer{held}
		if c := n.applied.Load(); c != nil && c.Newer(own.Config) {
			applied = n.renewOffer(applied, c, offer{})
			current = append(current, applied)
		}
		for _, node := range n.reachable() {
			if couriers[node] == nil {
				due := make(chan []*signedOffer, 1)
				couriers[node] = due
				n.tasks.Go(func() { n.deliverOffers(node, due) })
			}
			select {
			case <-couriers[node]: // it is busy, and these replace those that wait
			default:
			}
			couriers[node] <- current
		}
	}
}

// A signedOffer is an offer with no config in it yet, since each peer may need another patch.
type signedOffer struct {
	offer
	text *agreement.Text

	mu      sync.Mutex
	patches map[agreement.Hash]*agreement.Patch
}

// renewOffer returns the last offer for as long as its config stays the same.
func (n *Node) renewOffer(last *signedOffer, c *fleet.Config, o offer) *signedOffer {
	if last != nil && last.text.Config == c {
		return last
	}
	text := agreement.Write(c)
	o.Signature, _ = n.cfg.Identity.Credentials.Sign(signedText(text.Hash)) // the mesh has used the same key
	return &signedOffer{offer: o, text: text, patches: make(map[agreement.Hash]*agreement.Patch)}
}

// since returns the offer for a peer that has kept a text, which may be nil.
func (s *signedOffer) since(kept *agreement.Text) offer {
	o := s.offer
	if kept == nil {
		o.Config = s.text.JSON
		return o
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.patches[kept.Hash] == nil {
		s.patches[kept.Hash] = agreement.Diff(kept, s.text)
	}
	o.Patch = s.patches[kept.Hash]
	return o
}

// A delivery is an offer that a node has heard, and in which of its runs.
type delivery struct {
	offer       *signedOffer
	incarnation uint64
}

// slowestOffer is the fewest bytes a second at which an offer is waited for. Every peer sends one at once, and
// one that is given up is sent again whole, so haste would keep a thin link full for good.
const slowestOffer = 8 << 10

// deliverOffers sends a node the offers that it has yet to hear. After a failure it sends a whole config.
func (n *Node) deliverOffers(node mesh.NodeID, due <-chan []*signedOffer) {
	var sent [2]delivery // of the config that is held, and of the one that is applied
	var kept *agreement.Text
	for {
		select {
		case <-n.ctx.Done():
			return
		case offers := <-due:
			heard, _ := n.mesh.Heard(node)
			if heard.Incarnation != sent[0].incarnation {
				kept = nil
			}
			for i, o := range offers {
				d := delivery{o, heard.Incarnation}
				if d == sent[i] {
					continue
				}
				ctx, cancel := context.WithTimeout(n.ctx, askTimeout+time.Duration(len(o.text.JSON))*time.Second/slowestOffer)
				answer, err := offerMethod.Call(ctx, n.mesh.Peer(node), o.since(kept))
				if cancel(); err == nil {
					sent[i] = d
				}
				if kept = nil; answer.Kept {
					kept = o.text
				}
			}
		}
	}
}

// assignment returns what is asked of a shard now, by the fleet config and its schedule.
func (n *Node) assignment(id shard.ID, lastKnown func(shard.ID) (shard.Summary, bool)) directive.Assignment {
	clocks := n.mesh.Clocks()
	return n.fleetConfig.Load().AssignmentBeside(id, fleet.NowBy(clocks.Cluster, clocks.MeterHeld), lastKnown)
}
