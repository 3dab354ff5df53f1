package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/known"
	"prearm/protocol/wire"
)

// Line 63: a removed node is refused for good.
func TestThreeRetiredIdentitiesGiveNoFleetConfigToAnEmptyNode(t *testing.T) {
	if known.Bug(t, "K35", "node f has the fleet config") {
		return
	}
	onBench(t, func(b bench) {
		empty, _, _ := b.forgeForEmptyNode("", "c")
		b.demandFleetConfig(nil, empty)
	})
}

// Line 47. The operator's token was once sent to the stolen node, which now asks the leader for a token of its own.
func TestAStolenNodeCannotUseATokenThatItHasSeen(t *testing.T) {
	if known.Bug(t, "K34", "the thief has made itself a token") {
		return
	}
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		thief, leader, before := b.impostor("f"), b.leader(nodes), nodes[0].FleetConfig()
		var seen client.Profile
		b.must(json.Unmarshal([]byte(b.read(bootstrap.ProfilePath("/first"))), &seen))
		grant := fleet.Command{Change: &fleet.Grant{Token: forgery(before).Tokens[1]}}
		request := wire.Bytes(wire.Uint(nil, topology.Fleet), b.marshal(map[string]any{"Command": grant, "Secret": seen.Token}))
		reply, err := thief.Call(b.Context(), leader.Self().ID, "leader.fleet.command", request)
		b.Logf("the leader answers %q, %v", reply, err)
		if time.Sleep(time.Second); len(leader.FleetConfig().Tokens) > len(before.Tokens) {
			b.Error("the thief has made itself a token")
		}
	})
}
