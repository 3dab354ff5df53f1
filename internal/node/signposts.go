package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/sys/clock"
	"prearm/protocol/directory"
)

var signpostMethod = rpc.JSON[directory.Signpost, directory.Signature]("node.signpost")

const (
	// signpostInterval is how often a node looks whether its signpost still holds.
	signpostInterval = mesh.PingInterval
	// maxSignpostSkew keeps a stolen node from having one signed that no later one could replace.
	maxSignpostSkew = time.Minute
	// maxSignpost leaves room in a datagram for the signatures and the rest of a reply. It holds over a dozen places in IPv4.
	maxSignpost = 600
)

// signpost returns the encoded way to the nodes whose gateways have moved, or nothing.
func (n *Node) signpost() string {
	if posted := n.posted.Load(); posted != nil {
		return *posted
	}
	return ""
}

// astray returns the other nodes that have moved to places which the signpost does not show. They are up, but
// no home can reach them. That lasts for seconds if a signer's link to one of them has taken a detour.
func (n *Node) astray() []topology.NodeID {
	if unposted := n.unposted.Load(); unposted != nil {
		return *unposted
	}
	return nil
}

func (n *Node) noteAstray(places, posted []directory.Place) {
	var astray []topology.NodeID
	for _, p := range places {
		if id := topology.NodeID(p.Node); id != n.self.ID && !slices.Contains(posted, p) {
			astray = append(astray, id)
		}
	}
	if !slices.Equal(astray, n.astray()) {
		n.unposted.Store(new(astray))
	}
}

// places returns where the nodes within reach are, if the directory has them elsewhere.
func (n *Node) places(d *directory.Directory) []directory.Place {
	var s directory.Signpost
	sites := n.movedSites()
	for _, id := range slices.Sorted(maps.Keys(sites)) {
		p, listed := directory.Place{Node: uint16(id), UDP: sites[id].Gateway, HTTPS: sites[id].API}, d.Node(uint16(id))
		if n.mesh.Reachable(id) && listed != nil && (listed.UDP != p.UDP || listed.HTTPS != p.HTTPS) && len(s.Append(nil)) < maxSignpost {
			s.Places = append(s.Places, p)
		}
	}
	return s.Places
}

// postSignposts has a new signpost signed whenever the places change. The old one stands until then.
func (n *Node) postSignposts() {
	var posted []directory.Place
	var serial uint64
	for clock.Sleep(n.ctx, signpostInterval) {
		keys := n.gatewayKeys.Load()
		if keys == nil || keys.Directory == nil {
			continue
		}
		s := directory.Signpost{Made: n.mesh.Time(), Places: n.places(keys.Directory)}
		if len(s.Places) == 0 || serial != keys.Directory.Serial {
			posted, serial = nil, keys.Directory.Serial
			n.posted.Store(nil)
		}
		n.noteAstray(s.Places, posted)
		if !slices.Equal(s.Places, posted) && n.gatherSignatures(&s, keys.Directory) {
			posted = s.Places
			n.posted.Store(new(string(s.Append(nil))))
			n.unposted.Store(nil)
		}
	}
}

func (n *Node) gatherSignatures(s *directory.Signpost, d *directory.Directory) (enough bool) {
	answers := askEach(n.ctx, n.mesh, n.reachable(), signpostMethod, *s)
	for _, signer := range slices.Sorted(maps.Keys(answers)) {
		if by := answers[signer]; by.Node == uint16(signer) && len(s.Signatures) < directory.Witnesses && s.Signed(d, by) {
			s.Signatures = append(s.Signatures, by)
		}
	}
	return len(s.Signatures) == directory.Witnesses
}

// signSignpost signs only for hosts at which the nodes have shown this one their certificates.
func (n *Node) signSignpost(_ context.Context, _ mesh.NodeID, s directory.Signpost) (directory.Signature, error) {
	keys, sites := n.gatewayKeys.Load(), n.movedSites()
	unseen := func(p directory.Place) bool {
		site, moved := sites[mesh.NodeID(p.Node)]
		return !moved || site.Gateway != p.UDP || site.API != p.HTTPS
	}
	if keys == nil || keys.Directory == nil || slices.ContainsFunc(s.Places, unseen) || s.Made > n.mesh.Time().Add(maxSignpostSkew) {
		return directory.Signature{}, errors.New("this node has not found them there")
	}
	return s.Sign(keys.Directory, keys.Signer.Node, keys.Signer.Key), nil
}
