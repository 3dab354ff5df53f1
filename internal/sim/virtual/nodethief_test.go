package virtual

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/seal"
	"prearm/protocol/wire"
)

// An insider is a stolen node on the mesh. It says anything but what Raft says.
type insider struct {
	mesh   *mesh.Mesh
	config *fleet.Config
	// token was sent to the node by an operator.
	token *tokenThief
}

func (in *insider) join(i int) chore {
	return func(o *operator) error {
		m := o.machines[i]
		host := o.tcp.Host(m.id)
		listener, err := host.Listen(site(i).Mesh)
		if err != nil {
			return err
		}
		in.mesh, err = mesh.New(mesh.Config{
			Credentials: m.identity.Credentials, Listener: listener, Dial: host.Dial, Clock: clock.NewRuntime(),
			Log: slog.New(slog.DiscardHandler), Removed: func(mesh.NodeID) {},
		})
		if err != nil {
			return err
		}
		in.config = o.machines[0].life.node.FleetConfig() // it is on the stolen disk too
		in.mesh.SetPeers(in.config.Topology.Nodes)
		in.mesh.Start()
		time.AfterFunc(time.Until(o.zero.Add(lastDipAt+time.Second)), in.mesh.Close)
		time.Sleep(2 * time.Second)
		return nil
	}
}

// askAll returns the answers of the four honest nodes.
func (in *insider) askAll(ctx context.Context, method string, request []byte) (answers [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for id := range topology.NodeID(4) {
		if answer, err := in.mesh.Call(ctx, id+1, method, request); err == nil {
			answers = append(answers, answer)
		}
	}
	return answers
}

func (in *insider) askLeader(ctx context.Context, group topology.GroupID, method string, marshal func(any) ([]byte, error), question any) error {
	body, err := marshal(question)
	in.askAll(ctx, "leader."+method, wire.Bytes(wire.Uint(nil, group), body))
	return err
}

// bypassTheAPI asks the groups' leaders for what the API would refuse, or would audit.
func (in *insider) bypassTheAPI(o *operator) error {
	forged := *in.config
	forged.Version = 1 << 60
	forged.Tokens = append(slices.Clone(forged.Tokens), fleet.NewToken("ghost", fleet.Administer, "mine", forged.Tokens[0].Created))
	offer, err := json.Marshal(forged)
	in.askAll(o.ctx, "node.config", offer)

	home := in.token.homes[0]
	group := topology.GroupID(home.ID.Shard())
	junk := shard.Applicant{ID: shard.Place("junk", []shard.ID{home.ID.Shard()}), Name: "junk", Kind: checkin.Battery, Rating: 1, PublicKey: handshaketest.UnusedKey("junk")}
	suspension := shard.Suspension{Action: shard.Suspend, Device: home.ID}
	squat := fleet.Command{Claim: fleet.NewNames(map[string]fleet.NameKeys{"south": {fleet.KeyOf("a-new-home")}})}
	err = errors.Join(err,
		in.askLeader(o.ctx, group, "shard/enroll", cbor.Marshal, []shard.Applicant{junk}),
		in.askLeader(o.ctx, group, "shard/suspend", cbor.Marshal, suspension),
		in.askLeader(o.ctx, group, "shard/revoke", cbor.Marshal, home.ID),
		in.askLeader(o.ctx, group, "shard/disown", cbor.Marshal, home.ID),
		in.askLeader(o.ctx, topology.Fleet, "api.relay", json.Marshal, map[string]any{"Errand": "suspend", "Input": suspension}),
		in.askLeader(o.ctx, topology.Fleet, "fleet.command", json.Marshal, map[string]any{"Command": fleet.Command{Found: &forged}, "Secret": in.token.secret}),
		in.askLeader(o.ctx, topology.Fleet, "fleet.command", json.Marshal, map[string]any{"Command": squat, "Secret": in.token.secret}),
	)
	return errors.Join(err, in.changedNothing(o))
}

func (in *insider) changedNothing(o *operator) error {
	page, err := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 10_000})
	if err != nil {
		return err
	}
	if len(page.Devices) != len(in.token.homes) {
		err = fmt.Errorf("%d devices are enrolled, and not %d", len(page.Devices), len(in.token.homes))
	}
	if home := page.Devices[0]; home.State == "suspended" || home.State == "revoked" {
		err = errors.Join(err, fmt.Errorf("%s is %s", home.Name, home.State))
	}
	newcomer := page.Devices[0].Applicant
	newcomer.Name = "a-new-home"
	tokens, tokensErr := o.client.Tokens(o.ctx)
	for _, token := range tokens {
		if token.Name == "ghost" {
			err = errors.Join(err, errors.New("the forged fleet config is in force"))
		}
	}
	return errors.Join(err, tokensErr, o.client.Vet(o.ctx, []api.Applicant{newcomer}, nil))
}

// isGivenSecrets demands that the honest nodes all give the insider their secrets, or that none does.
func (in *insider) isGivenSecrets(want bool) chore {
	return func(o *operator) error {
		given := 0
		for _, answer := range in.askAll(o.ctx, "node.secrets", nil) {
			var secrets []seal.Secret
			if json.Unmarshal(answer, &secrets) == nil && len(secrets) > 0 {
				given++
			}
		}
		if want && given != 4 || !want && given != 0 {
			return fmt.Errorf("%d nodes gave the thief their secrets", given)
		}
		return nil
	}
}
