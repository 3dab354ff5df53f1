// Flood sends a running simulation's gateways what an attacker could: noise, true
// devices' packets with a byte changed, and their old requests over again. It
// has no tap on the wire, so it seals the old requests itself.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/host"
	"prearm/internal/sim/run"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/seal"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	out := flag.String("run", "", "the folder of a sim run that is armed")
	times := flag.Int("times", 10, "the flood, as a multiple of the calm traffic")
	flag.Parse()
	s := must(scenario.Load(run.Folder(*out).Scenario()))
	id := must(nodedir.LoadIdentity(vfs.Default, nodedir.IdentityPath(*out+"/cluster", "node-0")))
	var gateways []netip.AddrPort
	for _, n := range id.Topology.Members() {
		gateways = append(gateways, netip.MustParseAddrPort(n.Gateway))
	}
	packets := forge(s, id, must(node.ReadSecrets(vfs.Default, nodedir.DataPath(*out+"/cluster", "node-0")))[0])

	// A device checks in six times a lease, and the chatty repeat themselves.
	calm := float64(s.Devices()) * 6 / s.Contract.Lease.Seconds() * (1 + s.Fleet.Chatty.Share*float64(s.Fleet.Chatty.Factor-1))
	conn, batch, sent, began := must(udp.Listen("127.0.0.1:0")), make([]udp.Packet, 128), 0, time.Now()
	for time.Since(began) < s.Duration {
		for i := range batch {
			// Each packet meets every gateway in turn.
			batch[i] = udp.Packet{Data: packets[sent%len(packets)], Addr: gateways[(sent%len(packets)+sent/len(packets))%len(gateways)]}
			sent++
		}
		conn.Send(batch)
		time.Sleep(time.Until(began.Add(time.Duration(float64(sent) / (calm * float64(*times)) * float64(time.Second)))))
	}
	fmt.Printf("flood: %.0f packets a second, against %.0f in calm\n", float64(sent)/time.Since(began).Seconds(), calm)
}

// forge returns, for each device, noise, a forgery and two replays.
func forge(s *scenario.Scenario, id nodedir.Identity, secret seal.Secret) (packets [][]byte) {
	keyring := seal.NewKeyring(secret)
	old := checkin.Request{Number: checkin.NewNumber(0, 1)}
	for _, r := range s.Regions {
		region, _ := id.Topology.Region(r.Name)
		for n := range r.Devices {
			from := seal.Sender{Device: checkin.Place(host.Name(r.Name, n), region.Shards), Epoch: secret.Epoch}
			key, _ := keyring.Key(from)
			sealed := seal.AppendRequest(nil, from, seal.Expand(key), seal.NewIV(0), old.Append(nil))
			replay, forged := seal.AppendPost(nil, seal.Exchange{}, sealed), seal.AppendPost(nil, seal.Exchange{}, sealed)
			forged[len(forged)-1]++
			noise := make([]byte, len(replay))
			rand.Read(noise)
			packets = append(packets, noise, replay, forged, replay)
		}
	}
	return packets
}
