package bootstrap

import (
	"context"
	"regexp"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/directory"
)

// A Theft is a node's, as the audit log records it.
type Theft struct {
	// Stolen is the last node that left before it, and Successor the one that replaced that, if any.
	Stolen, Successor string
	// serial is that of the directory which told homes, and lastNode the highest id in that.
	serial, lastNode uint64
	listed           []uint64
}

// An audit entry is text, and copies of old ones must stay readable, so this wording is fixed.
var (
	nodeLeft   = regexp.MustCompile(`^(?:replaced|removed) node "([^"]+)"(?: with "([^"]+)")?$`)
	theftTold  = regexp.MustCompile(`^published directory (\d+): (.*); a node was stolen`)
	nodeListed = regexp.MustCompile(`node (\d+) at `)
)

// TheftsIn returns those that an audit log records, oldest first.
func TheftsIn(audit []api.AuditEntry) (thefts []Theft) {
	var next Theft
	for _, e := range audit {
		if e.Actor != fleet.AuthorityActor {
			continue
		}
		if parts := nodeLeft.FindStringSubmatch(e.Action); parts != nil {
			next.Stolen, next.Successor = parts[1], parts[2]
		} else if parts := theftTold.FindStringSubmatch(e.Action); parts != nil {
			next.serial, _ = strconv.ParseUint(parts[1], 10, 64) // they are digits
			for _, node := range nodeListed.FindAllStringSubmatch(parts[2], -1) {
				id, _ := strconv.ParseUint(node[1], 10, 64)
				next.listed, next.lastNode = append(next.listed, id), max(next.lastNode, id)
			}
			thefts, next = append(thefts, next), Theft{}
		}
	}
	return thefts
}

// RestoredAfterTheft reports whether a cluster's directory tells of a theft from before the cluster began, which a copy
// of the old audit log does not record. Only a restore after a theft makes one.
func (a Authority) RestoredAfterTheft(keys api.Keys, audit []api.AuditEntry) (bool, error) {
	d, err := directory.Open(a.SigningKey.Public(), keys.Directory)
	if err != nil {
		return false, err
	}
	recorded := slices.ContainsFunc(TheftsIn(audit), func(t Theft) bool { return t.serial == d.LastTheft })
	return d.LastTheft != 0 && !recorded && (a.Founded == 0 || d.LastTheft < a.Founded), nil
}

// is reports whether a node is the stolen one, and not a later one with its name.
func (t Theft) is(n *directory.Node) bool { return n != nil && t.has(uint64(n.ID)) }

func (t Theft) has(id uint64) bool { return id < t.lastNode && !slices.Contains(t.listed, id) }

// StolenAmong returns the ids of those of a cluster's nodes that an audit log shows as stolen.
func (a Authority) StolenAmong(nodes []api.Node, thefts []Theft) (stolen []int) {
	for _, n := range nodes {
		if slices.ContainsFunc(thefts, func(t Theft) bool { return t.serial >= a.Founded && t.Stolen == n.Name && t.has(uint64(n.ID)) }) {
			stolen = append(stolen, n.ID)
		}
	}
	return stolen
}

// RepeatTheft shuts a stolen node out again, and tells homes, if an accepted loss has forgotten either (promise 9).
// Nobody holds the identity of the node that takes its place. The change is zero if there was nothing to do.
func (a Authority) RepeatTheft(ctx context.Context, c *client.Client, t Theft) (Change, error) {
	if t.serial < a.Founded { // it was a node of the cluster that this one was restored from, and cannot join
		return Change{}, nil
	}
	return a.inTurn(ctx, c, func(last head) (Change, error) {
		switch {
		case t.is(last.Named(t.Stolen)):
			name := t.Successor
			if name == "" || last.Named(name) != nil {
				name = t.Stolen
			}
			return a.admit(ctx, c, last, api.JoinRequest{Site: topology.Site{Name: name}, Replaces: t.Stolen, Stolen: true}, vfs.NewMem(), "unused")
		case last.LastTheft < t.serial:
			next := last.afterTheft(last.Nodes)
			return Change{Serial: next.Serial, Kept: last.Nodes}, committee{c, last.Nodes}.publish(ctx, a.sign(next), last.Directory)
		}
		return Change{}, nil
	})
}
