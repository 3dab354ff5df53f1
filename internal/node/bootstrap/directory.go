package bootstrap

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
)

// nodeKey derives the key with which a node signs its handshakes with homes. No two nodes get the same
// key: a node's id is used again only after a restore, which makes a new cluster id, or after an accepted loss.
func (a Authority) nodeKey(n topology.Node) handshake.SigningKey {
	holder := fmt.Sprintf("prearm node %d of %s", n.ID, a.Cluster)
	if n.Loss != 0 {
		holder += fmt.Sprint(" after loss ", n.Loss)
	}
	key, err := hkdf.Key(sha256.New, a.SigningKey[:], nil, holder, len(a.SigningKey))
	if err != nil {
		panic(err) // the length is valid
	}
	return handshake.SigningKey(key)
}

func (a Authority) listing(n topology.Node) directory.Node {
	return directory.Node{ID: uint16(n.ID), Key: a.nodeKey(n).Public(), UDP: n.Gateway, HTTPS: n.API, Name: n.Name}
}

// successor returns the directory that follows another, not yet signed. Its serial is only one higher. So
// whenever it is signed, and whoever is shown it, it cannot displace one that has told of a theft meanwhile.
func successor(before *directory.Directory, nodes []directory.Node) directory.Directory {
	next := directory.Directory{Serial: before.Serial + 1, LastTheft: before.LastTheft, Nodes: nodes, LastNode: before.LastNode}
	for _, n := range nodes {
		next.LastNode = max(next.LastNode, n.ID)
	}
	return next
}

// A head is the last directory that a running cluster holds, and the serials to skip after it: see [fleet.Keys.Skip].
type head struct {
	*directory.Directory
	skip uint64
}

// next returns the successor that the cluster will take. It still stays below any overriding serial. So if an accepted
// loss took back the news of a theft, no ordinary change makes homes trust the thief again.
func (h head) next(nodes []directory.Node) directory.Directory {
	next := successor(h.Directory, nodes)
	next.Serial += min(h.skip, fleet.MaxSkip)
	return next
}

// afterTheft returns the successor that tells homes of a theft.
func (h head) afterTheft(nodes []directory.Node) directory.Directory {
	next := h.next(nodes)
	next.Serial = overriding(h.Directory)
	next.LastTheft = next.Serial
	return next
}

// overriding returns the serial of a directory that must displace all others: a new or restored cluster's, or
// one that tells of a theft. It is above any successor of before, whatever that skips. It is also at least the time in
// milliseconds, and so above any that was signed since an old backup.
func overriding(before *directory.Directory) uint64 {
	return max(uint64(time.Now().UnixMilli()), before.Serial+fleet.MaxSkip+2)
}

// refounding returns the serial of a restored cluster's directory, or of the theft that it tells of. It also displaces those of
// the cluster that the authority's file came with, which an older backup knows nothing of, and which a fast clock may have dated.
func (a Authority) refounding(before *directory.Directory) uint64 {
	// Serials that are ahead of the time also rise with each theft that is declared, and the file knows of none.
	const roomForThefts = 100 * (fleet.MaxSkip + 2)
	last := a.Founded
	if last > uint64(time.Now().UnixMilli())+roomForThefts {
		last += roomForThefts
	}
	return overriding(&directory.Directory{Serial: max(before.Serial, last)})
}

func (a Authority) sign(d directory.Directory) []byte { return d.Sign(a.SigningKey.Private()).Signed }

// foundKeys returns the keys that a new or restored cluster starts with. It has
// no secret until its first leader makes one.
func (a Authority) foundKeys(c *fleet.Config) (fleet.Keys, error) {
	keys := fleet.Keys{Authority: a.SigningKey.Public(), Epoch: c.Keys.Epoch}
	before := new(directory.Directory)
	if c.Keys.Directory != nil {
		var err error
		before, err = directory.Open(keys.Authority, c.Keys.Directory)
		if err != nil {
			return keys, errors.New("the authority is another fleet's, and no home would believe it: use the authority.json of this cluster")
		}
	}
	var nodes []directory.Node
	for _, n := range c.Topology.Members() {
		nodes = append(nodes, a.listing(n))
	}
	before.LastNode = 0 // a new cluster numbers its nodes afresh
	next := successor(before, nodes)
	next.Serial = a.refounding(before)
	keys.Directory = a.sign(next)
	keys.LastTheft = before.LastTheft
	return keys, nil
}
