package node

import (
	"context"
	"io"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/node/backup"
	"prearm/internal/node/fleetserver"
	"prearm/internal/node/gateway"
	"prearm/internal/node/shardserver"
)

// The tests of whole nodes are in package node_test, because package virtual, which starts them, imports this one.

var OfferMethod, SurveyMethod, SecretsMethod = offerMethod, surveyMethod, secretsMethod

var SignpostMethod = signpostMethod

func (n *Node) Self() topology.Node              { return n.self }
func (n *Node) Config() Config                   { return n.cfg }
func (n *Node) Topology() topology.Topology      { return n.topology() }
func (n *Node) Mesh() *mesh.Mesh                 { return n.mesh }
func (n *Node) Host() *multiraft.Host            { return n.host }
func (n *Node) FleetServer() *fleetserver.Server { return n.fleetServer }
func (n *Node) ShardServer() *shardserver.Server { return n.shardServer }
func (n *Node) GatewayKeys() *gateway.Keys       { return n.gatewayKeys.Load() }

func (n *Node) WriteContents(ctx context.Context, w io.Writer) error {
	return n.writeContents(ctx, api.EarlierBackup{}, new(backup.Seal), w)
}

// Adopt takes a fleet config as if the fleet group had agreed it. Store only puts it on the disk, as a crash may leave it.
func (n *Node) Adopt(c *fleet.Config) {
	n.known.Store(&provenConfig{Config: c})
	n.adopt(n.known.Load())
}
func (n *Node) Store(c *fleet.Config) error { return n.folder.SaveFleetConfig(c) }

// An Offer is a fleet config on its way to a peer.
type Offer = offer

func (o *offer) Signed() []byte { return signedText(o.hash()) }

// A Receipt answers an Offer.
type Receipt = receipt
