// Package notary finds out whether reports are their devices' own, and gathers the two nodes' vouchers
// without which no replica files them (promise 9). See journal/proof-of-reports.md.
package notary

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/packing"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// Keys are a node's own key, and what it knows of the others'.
type Keys struct {
	Own handshake.SigningKey
	// Authority is asked only once the node has a seat.
	Authority func() checkin.PublicKey
	// Directory returns the newest that the node knows, or nil.
	Directory func() *directory.Directory
	// Disk, unless nil, keeps the pair keys in Dir.
	Disk vfs.FS
	Dir  string
	// IdleCores, unless nil, returns how many of the machine's cores have run nothing since the last call. Those pair during an enrolment.
	IdleCores func() float64
}

// Config holds a Notary's dependencies.
type Config struct {
	Keys
	Mesh     *mesh.Mesh
	Clock    clock.Clock
	Topology func() topology.Topology
	// Read runs a function on this node's replica of a shard.
	Read func(context.Context, shard.ID, func(*shard.Shard)) error
	// Shown is given a batch that this node vouches for, packed as the end of the shard's next entry will be.
	Shown func(shard.ID, packing.Part)
	// Busy reports whether a storm is under way or near.
	Busy func() bool
	// Slow reports whether a node is passed over for its slowness.
	Slow func(topology.NodeID) bool
	// RoundTrip returns how long most peers now take to answer.
	RoundTrip func() time.Duration
}

// A Notary serves one node. It is safe for concurrent use.
type Notary struct {
	cfg      Config
	pairs    pairs
	files    pairFiles
	signer   signer
	verdicts verdicts

	forged, signatures atomic.Uint64

	mu sync.Mutex
	// failed is when each peer was last slow to vouch, or would not.
	failed map[topology.NodeID]unit.Instant
}

// New returns a notary that answers its peers. Run [Notary.Pair] beside it.
func New(cfg Config) *Notary {
	n := &Notary{cfg: cfg, files: newPairFiles(cfg.Disk, cfg.Dir, cfg.Own), failed: map[topology.NodeID]unit.Instant{}}
	n.pairs.init(cfg.Own)
	n.signer.node, n.signer.key = uint16(cfg.Mesh.Self()), cfg.Own.Private()
	cfg.Mesh.Handle(methodVouch, n.serveVouch)
	return n
}

// Stats are counts since the node started.
type Stats struct {
	// Forged counts the requests, in shards that it led, whose reports their devices had not signed.
	Forged uint64
	// Signatures counts the devices' signatures that it checked, for want of a good tag.
	Signatures uint64
	// Paired counts the pair keys that it worked out.
	Paired uint64
}

// Stats returns the counts so far.
func (n *Notary) Stats() Stats {
	return Stats{Forged: n.forged.Load(), Signatures: n.signatures.Load(), Paired: n.pairs.agreed.Load()}
}
