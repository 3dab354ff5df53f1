package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/node/gateway"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
)

// A home that holds the newest key is sent no notice and no renew, so it will say no hello for a day. It must
// therefore never get that key without the directory that came with it.
func TestNoHomeGetsANewKeyWithAnOldDirectory(t *testing.T) {
	afterTheft := &gateway.Keys{
		Secrets:   []seal.Secret{{Epoch: cluster.Secret.Epoch + 1, Value: [32]byte{1}}},
		Directory: directory.Directory{Serial: 2, LastTheft: 2, Nodes: cluster.Directory.Nodes[:4]}.Sign(cluster.Authority.Private()),
		Signer:    cluster.Signer,
	}
	for name, send := range map[string]func(p *bench, hello handshake.Hello, post func(handshake.Hello)){
		"the hello comes after the new directory": func(p *bench, hello handshake.Hello, post func(handshake.Hello)) {
			p.with(func() { p.keys = afterTheft })
			post(hello)
		},
		"the hello is waiting when the new directory comes": func(p *bench, hello handshake.Hello, post func(handshake.Hello)) {
			p.lookUp.Store(int64(time.Second))
			post(hello)
			time.Sleep(time.Second / 2)
			p.with(func() { p.keys = afterTheft })
		},
		"a stolen node passes the hello on with another serial": func(p *bench, hello handshake.Hello, post func(handshake.Hello)) {
			p.with(func() { p.keys = afterTheft })
			hello.Serial = afterTheft.Directory.Serial
			post(hello)
		},
	} {
		test := func(p *bench) {
			config := &handshake.Config{Device: home, Key: ownKey, Authority: cluster.Authority.Public(), Gateways: []*directory.Node{{UDP: "a:1"}}}
			client := handshake.NewClient(config, handshake.Kept{Directory: cluster.Directory})
			client.Open(&checkin.Request{Number: 1})
			hello, err := handshake.ParseHello(client.Send(nil, 0))
			if err != nil {
				p.t.Fatal(err)
			}
			send(p, hello, func(h handshake.Hello) {
				p.in <- udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{}, h.Append(nil)), Addr: there}
			})
			time.Sleep(2 * time.Second)
			synctest.Wait()
			for len(p.out) > 0 {
				_, answer, _ := seal.ParseAck((<-p.out).Data)
				client.Receive(answer, 0, new(checkin.Reply))
			}
			if kept := client.Kept(); kept.Key.Epoch == afterTheft.Secrets[0].Epoch && kept.LastTheft() == 0 {
				p.t.Error("the home has the key from after the theft, and still believes the stolen node")
			}
		}
		t.Run(name, func(t *testing.T) { withGateway(t, test) })
	}
}
