package thief

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/seal"
	"prearm/protocol/wire"
)

// JoinMesh puts the stolen node on the mesh until ctx ends. It can then make any call, but does not
// take part in Raft.
func (n *Node) JoinMesh(ctx context.Context, listener net.Listener, dial func(context.Context, string) (net.Conn, error)) (err error) {
	n.mesh, err = mesh.New(mesh.Config{
		Credentials: n.identity.Credentials, Listener: listener, Dial: dial, Clock: clock.NewRuntime(),
		Log: slog.New(slog.DiscardHandler), Removed: func(mesh.NodeID) {},
	})
	if err != nil {
		return err
	}
	n.mesh.SetPeers(n.config.Topology.Nodes)
	n.mesh.Start()
	context.AfterFunc(ctx, n.mesh.Close)
	time.Sleep(2 * time.Second) // for the connections to open
	return nil
}

// askAll returns the answers of the four honest nodes.
func (n *Node) askAll(ctx context.Context, method string, request []byte) (answers [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for id := range topology.NodeID(honestNodes) {
		if answer, err := n.mesh.Call(ctx, id+1, method, request); err == nil {
			answers = append(answers, answer)
		}
	}
	return answers
}

func (n *Node) askLeader(ctx context.Context, group topology.GroupID, method string, marshal func(any) ([]byte, error), question any) error {
	body, err := marshal(question)
	n.askAll(ctx, "leader."+method, wire.Bytes(wire.Uint(nil, group), body))
	return err
}

// signedOffer offers a fleet config as a node does, with the one signature that the thief has in place of every other.
func (n *Node) signedOffer(c *fleet.Config) ([]byte, error) {
	text, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	own, err := n.identity.Credentials.Sign(fmt.Appendf(nil, "prearm fleet config\n%x", sha256.Sum256(text)))
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{"Config": json.RawMessage(text), "Signature": own, "Held": true, "Proof": []mesh.Signature{own, own, own}})
}

// BypassTheAPI asks the groups' leaders directly for what the API would refuse or audit, in part with
// a token that the node has seen. It returns an error if anything changes.
func (n *Node) BypassTheAPI(ctx context.Context, seen *Token) error {
	forged := *n.config
	forged.Version = 1 << 60
	forged.Tokens = append(slices.Clone(forged.Tokens), fleet.NewToken("ghost", fleet.Administer, "mine", forged.Tokens[0].Created))
	offer, err := n.signedOffer(&forged)
	n.askAll(ctx, "node.config", offer)

	home := n.homes[0]
	group := topology.GroupID(home.ID.Shard())
	junk := roster.Applicant{ID: checkin.Place("junk", []shard.ID{home.ID.Shard()}), Name: "junk", Kind: checkin.Battery, Rating: 1, PublicKey: handshaketest.UnusedKey("junk")}
	suspension := directive.Suspension{Action: directive.Suspend, Device: home.ID}
	place := directive.Place{Epoch: n.config.Epoch, LastTheft: n.config.Keys.LastTheft, Number: 1 << 60}
	unaudited := fleet.Command{Change: &fleet.Ordering{Orders: []fleet.Order{{Shard: home.ID.Shard(), Order: directive.Order{Suspension: suspension}}}}}
	squat := fleet.Command{Change: &fleet.Ordering{Claim: fleet.NewNames(map[string]fleet.NameKeys{"south": {fleet.KeyOf("a-new-home")}})}}
	err = errors.Join(err,
		n.askLeader(ctx, group, "shard/order", cbor.Marshal, directive.Order{Place: place, Enroll: roster.Applicants{junk}}),
		n.askLeader(ctx, group, "shard/order", cbor.Marshal, directive.Order{Place: place, Suspension: suspension}),
		n.askLeader(ctx, group, "shard/order", cbor.Marshal, directive.Order{Place: place, Revoke: []roster.Revoked{{Device: home.ID}}}),
		n.askLeader(ctx, group, "shard/order", cbor.Marshal, directive.Order{Place: place, Revoke: []roster.Revoked{{Device: home.ID}}, Disown: true}),
		n.askLeader(ctx, topology.Fleet, "fleet.command", json.Marshal, map[string]any{"Command": unaudited, "Secret": seen.secret}),
		n.askLeader(ctx, topology.Fleet, "api.suspend", json.Marshal, map[string]any{"Input": suspension}),
		n.askLeader(ctx, topology.Fleet, "fleet.command", json.Marshal, map[string]any{"Command": fleet.Command{Change: &fleet.Founding{Config: forged}}, "Secret": seen.secret}),
		n.askLeader(ctx, topology.Fleet, "fleet.command", json.Marshal, map[string]any{"Command": squat, "Secret": seen.secret}),
	)
	return errors.Join(err, n.changedNothing(ctx))
}

func (n *Node) changedNothing(ctx context.Context) error {
	page, err := n.target.Operator.Devices(ctx, client.DeviceFilter{Limit: 10_000})
	if err != nil {
		return err
	}
	if len(page.Devices) != len(n.homes) {
		err = fmt.Errorf("%d devices are enrolled, and not %d", len(page.Devices), len(n.homes))
	}
	if home := page.Devices[0]; home.State == "suspended" || home.State == "revoked" {
		err = errors.Join(err, fmt.Errorf("%s is %s", home.Name, home.State))
	}
	newcomer := page.Devices[0].Applicant
	newcomer.Name = "a-new-home"
	newcomer.PublicKey = handshaketest.UnusedKey(newcomer.Name)
	tokens, tokensErr := n.target.Operator.Tokens(ctx)
	for _, token := range tokens {
		if token.Name == "ghost" {
			err = errors.Join(err, errors.New("the forged fleet config is in force"))
		}
	}
	return errors.Join(err, tokensErr, n.target.Operator.Vet(ctx, []api.Applicant{newcomer}, nil))
}

// IsGivenSecrets checks that all of the honest nodes give the stolen one their secrets if want is set,
// and otherwise that none does.
func (n *Node) IsGivenSecrets(ctx context.Context, want bool) error {
	given := 0
	for _, answer := range n.askAll(ctx, "node.secrets", nil) {
		var secrets []seal.Secret
		if json.Unmarshal(answer, &secrets) == nil && len(secrets) > 0 {
			given++
		}
	}
	if want && given != honestNodes || !want && given != 0 {
		return fmt.Errorf("%d nodes gave the thief their secrets", given)
	}
	return nil
}
