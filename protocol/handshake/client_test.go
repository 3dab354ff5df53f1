package handshake_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

const home checkin.DeviceID = 1<<48 | 7

var ownKey = handshaketest.DeviceKey("home")

func newCluster(nodes int) *handshaketest.Cluster {
	var gateways []string
	for i := range nodes {
		gateways = append(gateways, fmt.Sprintf("node-%d.reserve.example:5683", i+1))
	}
	c := handshaketest.New(gateways...)
	c.Enroll(home, ownKey.Public())
	return c
}

func newClient(c *handshaketest.Cluster, kept handshake.Kept) *handshake.Client {
	config := &handshake.Config{Device: home, Key: ownKey, Authority: c.Authority.Public(), Serial: c.Directory.Serial}
	for _, n := range c.Directory.Nodes[:5] {
		config.Gateways = append(config.Gateways, &directory.Node{UDP: n.UDP})
	}
	return handshake.NewClient(config, kept)
}

// asking returns a gateway of the cluster that gives the same reply to any request.
func asking(c *handshaketest.Cluster, reply checkin.Reply) func([]byte) []byte {
	return func(message []byte) []byte {
		answer, _ := c.Answer(message, func(checkin.DeviceID, []byte) []byte { return reply.Append(nil) })
		return answer
	}
}

func getsIn(client *handshake.Client, ask func([]byte) []byte) bool {
	_, ok := handshaketest.CheckIn(client, checkin.Request{Number: 1}, ask)
	return ok
}

// afterTheft returns the cluster as it is once its first node has been shut out.
func afterTheft(old *handshaketest.Cluster) *handshaketest.Cluster {
	c := newCluster(6)
	c.Authority = old.Authority
	c.Signer.Node = 2
	c.Directory = directory.Directory{Serial: 2, LastTheft: 2, Nodes: c.Directory.Nodes[1:]}.Sign(c.Authority.Private())
	return c
}

func gatewaysOf(c *handshake.Client) (ids []uint16) {
	for gateway := range 5 {
		ids = append(ids, c.Gateway(gateway).ID)
	}
	slices.Sort(ids)
	return ids
}

func TestALargeDirectoryComesInPieces(t *testing.T) {
	c := newCluster(100)
	client, gateway := newClient(c, handshake.Kept{}), asking(c, checkin.Reply{})
	in := getsIn(client, func(message []byte) []byte {
		answer := gateway(message)
		if handshake.IsHello(message) && len(answer) > len(message) {
			t.Errorf("a hello of %d bytes drew %d", len(message), len(answer))
		}
		return answer
	})
	if !in || !bytes.Equal(client.Kept().Directory.Signed, c.Directory.Signed) {
		t.Errorf("in is %v, with the directory %+v", in, client.Kept().Directory)
	}
}

func TestOnlyTheAuthorityCanMoveAHome(t *testing.T) {
	c := newCluster(5)
	client := newClient(c, handshake.Kept{})
	getsIn(client, asking(c, checkin.Reply{}))
	before := client.Kept()

	elsewhere := newCluster(5)
	elsewhere.Directory = directory.Directory{Serial: 99, Nodes: elsewhere.Directory.Nodes}.Sign(c.Signer.Key)
	unlisted := newCluster(5)
	unlisted.Directory = c.Directory
	for name, impostor := range map[string]*handshaketest.Cluster{"a directory signed by a node": elsewhere, "a key that is not listed": unlisted} {
		if getsIn(client, asking(impostor, checkin.Reply{})) || client.Kept() != before {
			t.Errorf("it believed %s", name)
		}
	}
}

func TestAStolenNodeIsNotBelievedAgain(t *testing.T) {
	stolen := newCluster(5)
	client := newClient(stolen, handshake.Kept{})
	getsIn(client, asking(stolen, checkin.Reply{}))

	// The thief lets the directory through, but not the welcome that follows it.
	c := afterTheft(stolen)
	client.Open(&checkin.Request{Number: 2})
	gateway := asking(c, checkin.Reply{})
	hello := client.Receive(gateway(client.Send(nil, 1)), 1, nil).Send
	if result := client.Receive(gateway(hello), 1, nil); !result.Theft || !slices.Equal(gatewaysOf(client), []uint16{2, 3, 4, 5, 6}) {
		t.Fatalf("got %+v, and the gateways %v", result, gatewaysOf(client))
	}
	if getsIn(client, asking(stolen, checkin.Reply{})) {
		t.Error("the stolen node was believed")
	}
	parsed, _ := handshake.ParseHello(client.Send(nil, 0))
	client.Receive(parsed.AppendPiece(nil, stolen.Directory), 0, nil)
	if client.Kept().Directory.Serial != 2 {
		t.Error("it went back to the old directory")
	}
	if !getsIn(client, gateway) {
		t.Error("the true cluster was not believed")
	}
}

// No theft was declared, but the machines of a cluster that a restore replaced may be anywhere.
func TestNoSilenceMakesAHomeBelieveARetiredCluster(t *testing.T) {
	retired, restored := newCluster(5), newCluster(5)
	restored.Authority = retired.Authority
	restored.Directory = directory.Directory{Serial: 2, Nodes: restored.Directory.Nodes}.Sign(restored.Authority.Private())
	client := newClient(retired, handshake.Kept{})
	if !getsIn(client, asking(retired, checkin.Reply{})) || !getsIn(client, asking(restored, checkin.Reply{})) {
		t.Fatal("it did not follow the restore")
	}
	for try := range 100 {
		if getsIn(client, asking(retired, checkin.Reply{})) {
			t.Fatalf("the retired cluster was believed at try %d", try)
		}
	}
}

func TestANewCredentialBelievesNoOlderDirectory(t *testing.T) {
	stolen := newCluster(5)
	client := newClient(afterTheft(stolen), handshake.Kept{Directory: stolen.Directory})
	if getsIn(client, asking(stolen, checkin.Reply{})) {
		t.Error("the stolen node was believed")
	}
}

func TestAWelcomeCannotBeReplayed(t *testing.T) {
	c := newCluster(5)
	client, gateway := newClient(c, handshake.Kept{Directory: c.Directory}), asking(c, checkin.Reply{Renew: true})
	client.Open(&checkin.Request{})
	welcome := gateway(client.Send(nil, 0))
	request := client.Receive(welcome, 0, nil).Send
	hello := client.Receive(gateway(request), 0, new(checkin.Reply)).Send
	if result := client.Receive(welcome, 0, new(checkin.Reply)); !handshake.IsHello(hello) || result.Changed || result.Send != nil {
		t.Errorf("got %+v", result)
	}
	c.Secret.Epoch++
	copy(welcome[1:], hello[9:25]) // the new nonce
	client.Receive(welcome, 0, nil)
	client.Receive(gateway(hello), 0, nil)
	if client.Kept().Key.Epoch != c.Secret.Epoch {
		t.Error("the old welcome, with the new nonce written in, took the true one's place")
	}
}

// Only a reply leads to a hello, so each that is lost would cost a whole check-in period (N1670).
func TestAHomeWhoseHellosAreLostSoonAsksAgainAFewTimes(t *testing.T) {
	const usual, soon = 20 * time.Second, 2 * time.Second
	c := newCluster(5)
	client := newClient(c, handshake.Kept{Directory: c.Directory})
	getsIn(client, asking(c, checkin.Reply{}))
	gateway := asking(c, checkin.Reply{Renew: true, Next: usual})
	var hello []byte
	for i, want := range []time.Duration{usual, soon, soon, soon, usual, 0, usual, soon} {
		if want == 0 { // that hello gets through
			client.Receive(gateway(hello), 0, nil)
			continue
		}
		var reply checkin.Reply
		client.Open(&checkin.Request{})
		if hello = client.Receive(gateway(client.Send(nil, 0)), 0, &reply).Send; !handshake.IsHello(hello) || reply.Next != want {
			t.Errorf("at step %d it checks in after %v, want %v", i, reply.Next, want)
		}
	}
}

func TestAnOldWelcomeDoesNotBringBackAnOldKey(t *testing.T) {
	before, after := newCluster(5), newCluster(5)
	after.Directory = before.Directory
	after.Signer = before.Signer
	after.Secret.Epoch++
	client := newClient(before, handshake.Kept{Directory: before.Directory})
	client.Open(&checkin.Request{})
	old := asking(before, checkin.Reply{})(client.Send(nil, 0))
	client.Receive(old, 0, nil)
	getsIn(client, asking(after, checkin.Reply{}))
	client.Receive(old, 0, new(checkin.Reply))
	if key := client.Kept().Key; key != after.Key(home) {
		t.Errorf("the device holds a key of epoch %d", key.Epoch)
	}
}

func TestForgedNoticesCostOneHelloForEachSend(t *testing.T) {
	c := newCluster(5)
	client := newClient(c, handshake.Kept{Directory: c.Directory, Key: c.Key(home)})
	client.Open(&checkin.Request{})
	request := client.Send(nil, 0)
	notice := asking(newCluster(5), checkin.Reply{})(request)
	hellos := 0
	for range 10 {
		if client.Receive(notice, 0, nil).Send != nil {
			hellos++
		}
	}
	if result := client.Receive(asking(c, checkin.Reply{})(request), 0, new(checkin.Reply)); hellos != 1 || !result.Replied {
		t.Errorf("%d hellos, and then the true reply gave %+v", hellos, result)
	}
}

func TestANodeSteersOnlyAmongTheSigned(t *testing.T) {
	c := newCluster(10)
	client := newClient(c, handshake.Kept{})
	getsIn(client, asking(c, checkin.Reply{Gateways: checkin.Gateways{10, 9, 8, 7, 1}}))
	if got := gatewaysOf(client); !slices.Equal(got, []uint16{1, 7, 8, 9, 10}) || client.Gateway(0).ID != 1 {
		t.Errorf("the gateways are %v, and the first is %d", got, client.Gateway(0).ID)
	}
	for _, greedy := range []checkin.Gateways{{3, 3, 3, 3, 3}, {3, 77, 78, 79, 80}} {
		getsIn(client, asking(c, checkin.Reply{Gateways: greedy}))
		if got := slices.Compact(gatewaysOf(client)); len(got) != 5 || got[4] > 10 {
			t.Errorf("told %v, it has the gateways %v", greedy, got)
		}
	}
}

func TestAHomeFetchesTheDirectoryAloneWhenItIsToldOfANewNode(t *testing.T) {
	grown := newCluster(6)
	five := directory.Directory{Serial: grown.Directory.Serial, Nodes: grown.Directory.Nodes[:5]}.Sign(grown.Authority.Private())
	six := directory.Directory{Serial: five.Serial + 1, Nodes: grown.Directory.Nodes}.Sign(grown.Authority.Private())
	client := newClient(grown, handshake.Kept{Directory: five, Key: grown.Key(home)})
	hellos := func(checkIns int, reply checkin.Reply) (count int) {
		for range checkIns {
			client.Open(&checkin.Request{Number: 1})
			for message := client.Send(nil, 0); message != nil; message = client.Receive(asking(grown, reply)(message), 0, new(checkin.Reply)).Send {
				if handshake.IsHello(message) {
					count++
				}
			}
		}
		return count
	}
	named := checkin.Reply{Gateways: checkin.Gateways{6, 1, 2, 3, 4}}
	if grown.Directory = five; hellos(15, named) != 4 {
		t.Error("it does not ask ever less often for a node that is in no directory")
	}
	if grown.Directory = six; hellos(3, checkin.Reply{}) != 0 {
		t.Error("it asks for a directory that it does not need")
	}
	const pieces = 2 // one more hello would draw a welcome
	if count := hellos(3, named); count != pieces || !slices.Contains(gatewaysOf(client), 6) {
		t.Errorf("after %d hellos its gateways are %v", count, gatewaysOf(client))
	}
}

func TestADeviceWhoseGatewaysAreAllGoneTriesTheOthers(t *testing.T) {
	c := newCluster(15)
	client, tried := newClient(c, handshake.Kept{Directory: c.Directory, Key: c.Key(home)}), map[uint16]bool{}
	client.Open(&checkin.Request{})
	for send := range 40 {
		client.Send(nil, send%5)
		tried[client.Gateway(send%5).ID] = true
	}
	if len(tried) != 15 {
		t.Errorf("it tried only %v", tried)
	}
}

func FuzzReceive(f *testing.F) {
	c := newCluster(5)
	var hello handshake.Hello
	f.Add(hello.AppendPiece(nil, c.Directory))
	welcome, _ := hello.AppendWelcome(nil, c.Signer, ownKey.Public(), c.Key(home))
	f.Add(welcome)
	f.Add(hello.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = c.Answer(message, func(checkin.DeviceID, []byte) []byte { return nil })
		client := newClient(c, handshake.Kept{Directory: c.Directory})
		client.Open(&checkin.Request{})
		if sent, _ := handshake.ParseHello(client.Send(nil, 0)); len(message) > len(sent.Nonce) {
			message = slices.Concat(message[:1], sent.Nonce[:], message[1+len(sent.Nonce):])
		}
		if result := client.Receive(message, 0, new(checkin.Reply)); result.Changed || result.Replied {
			t.Errorf("it believed %x", message)
		}
	})
}

// BenchmarkWelcome is a gateway's work on one handshake.
func BenchmarkWelcome(b *testing.B) {
	c, public, hello := newCluster(5), ownKey.Public(), handshake.Hello{Device: home}
	for b.Loop() {
		if _, err := hello.AppendWelcome(nil, c.Signer, public, c.Key(home)); err != nil {
			b.Fatal(err)
		}
	}
}
