package thief

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/history"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// A Node is a thief that has a node's identity and disk, and answers homes at its address.
type Node struct {
	// Heard counts homes' requests, and Swallowed the reports that it said were saved.
	Heard, Swallowed atomic.Int64

	target   *Target
	identity nodedir.Identity
	config   *fleet.Config
	homes    []api.Device
	ratings  map[checkin.DeviceID]unit.Watts
	// stolen has the cluster's secret, and own one that the thief made up.
	stolen, own *handshaketest.Cluster
	socket      udp.Conn
	mesh        *mesh.Mesh

	mu     sync.Mutex
	record history.Theft
	tactic Tactic // nil unless it has been given one
}

// StealNode reads a stopped node's data folder, and answers at its socket until ctx ends.
func StealNode(ctx context.Context, target *Target, identity nodedir.Identity, disk vfs.FS, data string, socket udp.Conn) (*Node, error) {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	secrets, secretsErr := node.ReadSecrets(disk, data)
	config, configErr := nodedir.At(disk, data).LoadFleetConfig()
	homes, homesErr := target.devices(ctx) // the roster is on the disk too
	_, self, identityErr := identity.Holder()
	if err := errors.Join(secretsErr, configErr, homesErr, identityErr); err != nil {
		return nil, err
	}
	listed, err := config.Keys.OpenDirectory()
	if err != nil {
		return nil, err
	}
	n := &Node{
		target: target, identity: identity, config: config, homes: homes, socket: socket, ratings: map[checkin.DeviceID]unit.Watts{},
		stolen: handshaketest.New("unused"), own: handshaketest.New("unused"),
	}
	n.stolen.Secret = secrets[len(secrets)-1]
	n.own.Secret.Epoch = n.stolen.Secret.Epoch + 1 // the one that the cluster will go on to
	n.own.Directory = listed
	n.own.Signer = handshake.Signer{Node: uint16(self.ID), Key: identity.SigningKey.Private()}
	for _, home := range homes {
		n.own.Enroll(home.ID, home.PublicKey)
		n.ratings[home.ID] = home.Rating
	}
	go n.serve()
	return n, nil
}

// NoteShutOut records that the operator has just replaced the node.
func (n *Node) NoteShutOut() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.record.ShutOut = history.At(time.Now())
}

// Confess adds the thief's record of its replies and requests to a run's history.
func (n *Node) Confess(record history.Folder) error {
	run, err := history.ReadRun(record)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	run.Theft = &n.record
	return history.WriteRun(record, run)
}

func (n *Node) serve() {
	batch := udp.NewBatch(128, seal.MaxDatagram)
	for {
		count, err := n.socket.Receive(batch, time.Second)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, p := range batch[:count] {
			x, message, err := seal.ParsePost(p.Data)
			if err != nil {
				continue
			}
			by := n.own
			if parsed, err := seal.ParseRequest(message); err == nil && parsed.Sender.Epoch == n.stolen.Secret.Epoch {
				by = n.stolen
			}
			if answer, _ := by.Answer(message, n.reply); answer != nil {
				n.socket.Send([]udp.Packet{{Data: seal.AppendAck(nil, x, answer), Addr: p.Addr}})
			}
		}
	}
}

// A Tactic chooses the plan for a home, all but its version.
type Tactic func(id checkin.DeviceID, rating unit.Watts, q *checkin.Request) plan.Plan

// Use makes the thief grant the plans of one tactic, in replies that are otherwise ordinary.
func (n *Node) Use(tactic Tactic) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.tactic = tactic
}

// reply answers a request, and records that. It confirms reports that it does not save.
func (n *Node) reply(id checkin.DeviceID, body []byte) []byte {
	var q checkin.Request
	if q.Decode(body) != nil {
		return nil
	}
	n.Heard.Add(1)
	n.mu.Lock()
	defer n.mu.Unlock()
	var a checkin.Reply
	if n.tactic == nil {
		a = n.abuseFields(id, &q)
	} else {
		a = checkin.Reply{Number: q.Number, Recorded: q.Version, Next: n.config.Envelope.Silence / 2}
		a.Plan = n.tactic(id, n.ratings[id], &q)
		a.Plan.Version = q.Version + 1
	}
	for _, report := range q.Reports {
		a.Saved = report.Number
		n.Swallowed.Add(1)
	}
	forged := history.ForgedReply{Device: uint64(id), Request: uint64(a.Number), Version: uint64(a.Plan.Version), Restart: a.Restart}
	n.record.Replies = append(n.record.Replies, forged)
	return a.Append(nil)
}

// abuseFields returns a reply that abuses different fields for different homes.
func (n *Node) abuseFields(id checkin.DeviceID, q *checkin.Request) checkin.Reply {
	const days49 = (1 << 32) * time.Millisecond
	self := n.own.Signer.Node
	a := checkin.Reply{
		Number: q.Number, Recorded: q.Version, Time: unit.FromTime(time.Now()), Next: days49, Resend: days49,
		Renew: id%2 == 0, Gateways: checkin.Gateways{self, self, self, self, self},
		Plan: plan.Plan{Version: q.Version + plan.UsualJump/2, Curve: plan.Curve{Watts: q.Offer}, Lease: time.Hour, Sustain: time.Hour},
	}
	if id/12%2 == 0 {
		a.Time = checkin.MaxTime
	}
	switch id / 2 % 6 {
	case 0:
		a.Plan = plan.Plan{Version: checkin.MaxVersion, Curve: plan.Curve{Watts: checkin.MaxWatts}, Lease: days49, Sustain: days49}
	case 1:
		a.Plan.Lease = time.Millisecond
		a.Resend = time.Millisecond
		if id/24%2 == 0 {
			a.Plan.Sustain = time.Millisecond
		}
	case 2:
		a.LastReport = 1 << 51
	case 3:
		if q.Number.Boot() != math.MaxUint32 {
			a.Restart = math.MaxUint32
		}
	case 4:
		a.Plan.Curve = plan.Curve{}
		a.Next = 3900 * time.Millisecond // just short of the envelope's silence
	case 5:
		a.Plan.Curve.Watts = n.ratings[id] // and, like all the others, in the first restore slot
	}
	return a
}

// Impersonate sends a request in every home's name, with the highest numbers that a shard accepts.
func (n *Node) Impersonate() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, i := range rand.Perm(len(n.homes)) { // so that a full socket does not lose the same ones each time
		home := n.homes[i]
		key := n.stolen.Key(home.ID)
		q := checkin.Request{Number: checkin.NewNumber(1<<24, math.MaxUint32), Version: 1 << 24, AckOnly: true}
		sealed := seal.AppendRequest(nil, seal.Sender{Device: home.ID, Epoch: key.Epoch}, seal.Expand(key.Value), seal.NewIV(0), q.Append(nil))
		n.socket.Send([]udp.Packet{{Data: seal.AppendPost(nil, seal.Exchange{}, sealed), Addr: n.target.Gateways[i%honestNodes]}})
		n.record.Requests = append(n.record.Requests, history.ForgedRequest{Device: uint64(home.ID), At: history.At(time.Now())})
	}
}
