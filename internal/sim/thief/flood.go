package thief

import (
	"context"
	"time"

	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
)

// A Flood is two ways to keep a fleet from renewing its keys. One report a second at each gateway
// looks like a storm without end, and hellos use up the time that a node gives to handshakes.
type Flood struct {
	// Secret seals the reports. They come from a device that is not enrolled, as a revoked home's would.
	Secret seal.Secret
	// Hello is sent to the first gateway, HellosPerSecond times a second.
	Hello           handshake.Hello
	HellosPerSecond int
}

// Start floods a cluster in the background, until ctx ends.
func (f Flood) Start(ctx context.Context, target *Target) error {
	socket, err := target.Listen()
	if err != nil {
		return err
	}
	stranger := seal.Sender{Device: checkin.Place("stranger", []checkin.ShardID{1}), Epoch: f.Secret.Epoch}
	key, _ := seal.NewKeyring(f.Secret).Key(stranger)
	hello := udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{}, f.Hello.Append(nil)), Addr: target.Gateways[0]}
	go func() {
		defer socket.Close()
		const ticksPerSecond = 100
		for tick := uint32(0); clock.Sleep(ctx, time.Second/ticksPerSecond); tick++ {
			var packets []udp.Packet
			for range f.HellosPerSecond / ticksPerSecond {
				packets = append(packets, hello)
			}
			if gateway := tick % ticksPerSecond; gateway < honestNodes {
				q := checkin.Request{Number: checkin.NewNumber(1, tick), Reports: []checkin.Report{{Nonce: 1, Number: 1}}}
				sealed := seal.AppendRequest(nil, stranger, seal.Expand(key), seal.NewIV(0), q.Append(nil))
				packets = append(packets, udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{}, sealed), Addr: target.Gateways[gateway]})
			}
			socket.Send(packets)
		}
	}()
	return nil
}

// Flood starts both floods, with the stolen secret and in a true home's name.
func (n *Node) Flood(ctx context.Context) error {
	hello := handshake.Hello{Device: n.homes[0].ID, Serial: n.own.Directory.Serial}
	return Flood{Secret: n.stolen.Secret, Hello: hello, HellosPerSecond: 3000}.Start(ctx, n.target)
}
