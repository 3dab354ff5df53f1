package node

import (
	"errors"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"slices"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/node/nodedir"
)

// boundHost returns the host that this node listens on, if its address names another.
func (n *Node) boundHost() netip.Addr {
	host, err := netip.ParseAddr(n.cfg.Bind)
	if own, _ := netip.ParseAddrPort(n.self.Mesh); err != nil || own.Addr() == host {
		return netip.Addr{}
	}
	return host
}

// routedPeers returns those for which the operator has given an address. They are sought nowhere else.
func (n *Node) routedPeers() (ids []topology.NodeID) {
	for _, peer := range n.topology().Nodes {
		if n.cfg.Routes[peer.Name] != "" {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func (n *Node) loadWhereabouts() (known mesh.Whereabouts) {
	if err := nodedir.ReadJSON(n.folder.Disk, n.folder.Path(nodedir.WhereaboutsFile), &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("could not read where peers were last found", "why", err)
	}
	return known
}

// saveWhereabouts lets a node that restarts find peers which have all moved.
func (n *Node) saveWhereabouts() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.peerMoved:
			if err := nodedir.WriteSecret(n.folder.Disk, n.folder.Path(nodedir.WhereaboutsFile), n.mesh.Moved()); err != nil {
				n.log.Warn("could not save where peers were found", "why", err)
			}
		}
	}
}

// movedSites returns the members that answer at another host than their addresses name, with the addresses that they now have.
// An address on another host than the mesh's, such as a load balancer's, has not moved with the machine. A name will follow by itself.
func (n *Node) movedSites() map[topology.NodeID]topology.Site {
	sites, moved := map[topology.NodeID]topology.Site{}, n.mesh.Moved()
	for _, id := range slices.Sorted(maps.Keys(moved)) {
		peer, _ := n.topology().Node(id)
		old, err := netip.ParseAddrPort(peer.Mesh)
		if err != nil || peer.State == topology.Removed {
			continue
		}
		for _, addr := range []*string{&peer.Mesh, &peer.Gateway, &peer.API} {
			if host, port, _ := net.SplitHostPort(*addr); host == old.Addr().String() {
				*addr = net.JoinHostPort(moved[id].String(), port)
			}
		}
		sites[id] = peer.Site
	}
	return sites
}
