package health

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// FallbackPercent is how many of a region's devices may be without a plan before there is a
	// warning. Fewer is normal churn.
	FallbackPercent = 5

	// A hostile home can make itself look impersonated, so the alarm needs this part of the
	// homes, and this many at least.
	impersonatedPercent = 2
	leastImpersonated   = 3
	// MaxNamed bounds the impersonated homes that a gateway names.
	MaxNamed = 256

	// Homes renew their keys within a few minutes of a rotation. If over oldKeyPercent
	// have not done so after renewalTime, something stops them.
	renewalTime   = 10 * time.Minute
	oldKeyPercent = 5
)

// Homes is what a gateway has noticed about the homes that use it.
type Homes struct {
	// Active homes were heard in the last few minutes. OldKeys are those of them that last used a
	// secret older than the newest. Both are counted once a minute.
	Active, OldKeys int
	// Impersonated homes have had requests sent in their names by someone else.
	Impersonated int
	// Lowest are the lowest ids among them, [MaxNamed] at most. They show how far two gateways have counted the same homes.
	Lowest []checkin.DeviceID `json:",omitempty"`
	// Impersonator is the address from which most of those came, if any came through this gateway.
	Impersonator netip.AddrPort
	// SupersededBy, unless zero, is a newer directory than this node has, which a hello has lately named. Anyone can send one.
	SupersededBy uint64
}

// Shards has what each shard last said of itself.
type Shards map[shard.ID]shard.Summary

// lackHomes reports whether some region has homes that are cut off, or too many with no plan.
func (shards Shards) lackHomes(t topology.Topology) bool {
	return slices.ContainsFunc(t.Regions, func(r topology.Region) bool {
		enrolled, unleased, cutOff := 0, 0, false
		for _, id := range r.Shards {
			s := shards[id]
			enrolled, unleased, cutOff = enrolled+s.Enrolled, unleased+max(s.Enrolled-s.Leased, 0), cutOff || s.CutOff()
		}
		return cutOff || unleased*100 > enrolled*FallbackPercent
	})
}

// homeWarnings warns of what the nodes' gateways have noticed about the homes.
func homeWarnings(c *fleet.Config, nodes Nodes, shards Shards, now unit.UTC) []api.Warning {
	var w Warnings
	var active, oldKeys, superseded, planned int
	var impersonated headcount
	var source string
	var held uint64
	for _, n := range c.Topology.Members() {
		homes := nodes[n.ID].Homes
		active += homes.Active
		oldKeys += homes.OldKeys
		impersonated.add(homes.Impersonated, homes.Lowest)
		if homes.SupersededBy != 0 {
			superseded++
			held = max(held, homes.SupersededBy)
		}
		if source == "" && homes.Impersonator.IsValid() {
			source = describeSource(c.Topology, homes.Impersonator)
		}
	}
	for _, region := range c.Topology.Regions {
		planned += region.Devices
	}
	// A stranger can forge the hellos, so they count only while homes are lacking. Just after a restore the shards may not know that yet.
	if superseded > len(c.Topology.Members())/2 && (shards.lackHomes(c.Topology) || c.Epoch > 1 && active*2 < max(planned, 1)) {
		remedy := fmt.Sprintf("Stop the nodes of any other restore for good. Then run prearm cluster call-homes %d, before you confirm the devices.", held)
		if !c.RosterUnconfirmed { // the authority would refuse the call
			remedy = "Stop the nodes of every restore for good, and restore a backup again. Look for this warning there before you confirm the devices."
		}
		remedy += " If no other restore has ever run, the homes' word is forged: check their network."
		w.Add("directory_superseded", api.Critical, "", remedy,
			"Homes say that they hold a newer directory than this cluster's, and would then believe none of its nodes.")
	}
	if sure, likely := impersonated.homes(); sure >= leastImpersonated && likely*100 >= active*impersonatedPercent {
		w.Add("homes_impersonated", api.Critical, "", "Follow docs/guides/stolen-node.md.",
			"Someone has sent requests in the names of at least %d homes, which takes a node's secrets.%s", sure, source)
	}
	if secrets := c.Keys.Secrets; len(secrets) > 1 && oldKeys*100 > active*oldKeyPercent {
		if age := now.Sub(secrets[len(secrets)-1].Made); age > renewalTime {
			w.Add("keys_not_renewed", api.Degraded, "", "Look for a flood of packets at the gateways, or for a network that drops hellos of 600 bytes.",
				"%d%% of homes still use an old secret, which may be destroyed in %v. They would then get no plan without a handshake.",
				oldKeys*100/active, max(fleet.RetirementDelay-age, 0).Round(time.Minute))
		}
	}
	return w
}

// describeSource names the node that has an address, or the only one on that host.
func describeSource(t topology.Topology, source netip.AddrPort) string {
	var onHost []topology.Node
	for _, n := range t.Members() {
		gateway, err := netip.ParseAddrPort(n.Gateway)
		if err != nil || gateway.Addr() != source.Addr().Unmap() {
			continue
		}
		if gateway.Port() == source.Port() {
			onHost = []topology.Node{n}
			break
		}
		onHost = append(onHost, n)
	}
	if len(onHost) == 1 {
		return fmt.Sprintf(" They came from %v, where node %s is, though an address can be forged.", source, onHost[0].Name)
	}
	return fmt.Sprintf(" Some came from %v.", source)
}
