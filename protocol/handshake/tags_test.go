package handshake_test

import (
	"bytes"
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

var reporting = checkin.Request{Number: 2, Reports: []checkin.Report{{Nonce: 2, Number: 3, Energy: 4}}}

// proofOf has a client send a request, and returns it as a node would take it apart.
func proofOf(t *testing.T, c *handshaketest.Cluster, client *handshake.Client, q checkin.Request) (body []byte, proof checkin.Proof) {
	t.Helper()
	handshaketest.CheckIn(client, q, func(message []byte) []byte {
		answer, _ := c.Answer(message, func(_ checkin.DeviceID, signed []byte) []byte {
			body, proof, _ = new(checkin.Request).DecodeSigned(nil, signed)
			return new(checkin.Reply).Append(nil)
		})
		return answer
	})
	if _, good := handshake.Verify(ownKey.Public(), home, proof.After(body)); !good || !bytes.Equal(body, q.Append(nil)) {
		t.Fatalf("the request came as %x, with the proof %x", body, proof)
	}
	return body, proof
}

func TestAHomeTagsItsReportsForTheSeatsThatItWasToldOf(t *testing.T) {
	c := newCluster(7)
	keyOf := func(node uint16) handshake.SigningKey {
		return handshake.SigningKey{byte(node), byte(c.Directory.Serial)}
	}
	client := newClient(c, handshake.Kept{})
	for _, seats := range []checkin.Seats{{2, 3, 4, 5, 6}, {7, 3, 0, 99, 2}} {
		nodes := append([]directory.Node{}, c.Directory.Nodes...)
		c.Directory.Serial++
		for i := range nodes[1:] {
			nodes[i+1].Key = keyOf(nodes[i+1].ID).Public() // as after a restore
		}
		c.Directory = directory.Directory{Serial: c.Directory.Serial, Nodes: nodes}.Sign(c.Authority.Private())
		getsIn(client, asking(c, checkin.Reply{Renew: true}))
		getsIn(client, asking(c, checkin.Reply{Seats: seats}))

		body, proof := proofOf(t, c, client, reporting)
		for _, seat := range seats {
			tag, _ := proof.Tag(seat)
			for node := range uint16(8) {
				want := node == seat && c.Directory.Node(seat) != nil
				pair := keyOf(node).Pairing()(ownKey.Public())
				if pair.Made(tag, home, body) != want || pair.Made(tag, home+1, body) || pair.Made(tag, home, body[1:]) {
					t.Errorf("node %d is wrong about seat %d's tag", node, seat)
				}
			}
		}
	}
}

func TestNoTagIsGoodUnderAKeyOfLowOrder(t *testing.T) {
	pair := handshake.SigningKey{1}.Pairing()(checkin.PublicKey{1})
	if pair.Made(pair.Tag(home, nil), home, nil) {
		t.Error("anyone can make this device's tags")
	}
}

func TestARequestWithNoRoomForTagsIsOnlySigned(t *testing.T) {
	c, q := newCluster(5), checkin.Request{Number: 2, Reports: []checkin.Report{{Number: 1}}}
	for len(q.Append(nil)) < checkin.MaxBody-checkin.SignatureBytes-2 {
		q.Reports[0].Power = append(q.Reports[0].Power, checkin.Breakpoint{})
	}
	client := newClient(c, handshake.Kept{})
	getsIn(client, asking(c, checkin.Reply{Seats: checkin.Seats{1}}))
	_, proof := proofOf(t, c, client, q)
	if _, tagged := proof.Tag(1); tagged {
		t.Error("it has tags")
	}
}

func TestAReportWhoseBytesLookLikeTagsKeepsThem(t *testing.T) {
	q := checkin.Request{Number: 2, Reports: []checkin.Report{{Number: 1, Power: make([]checkin.Breakpoint, 40)}}}
	body := q.Append(nil)
	copy(body[len(body)-1-checkin.TagsBytes:], checkin.WithTags([]byte{0}, checkin.Seats{}, [5]checkin.Tag{})[:2])
	if err := q.Decode(body); err != nil {
		t.Fatal(err)
	}
	c := newCluster(5)
	proofOf(t, c, newClient(c, handshake.Kept{}), q)
}

func TestNoTwoSignaturesShareANonce(t *testing.T) {
	c, seen := newCluster(5), map[[32]byte]bool{}
	client := newClient(c, handshake.Kept{})
	for i := range 20 {
		if i%3 == 0 {
			getsIn(client, asking(c, checkin.Reply{}))
		}
		body, proof := proofOf(t, c, client, reporting)
		_, signature := checkin.CutSignature(proof.After(body))
		if seen[[32]byte(signature)] {
			t.Fatalf("signature %d has an earlier one's nonce", i)
		}
		seen[[32]byte(signature)] = true
	}
}

func BenchmarkProof(b *testing.B) {
	c, pairing, public := newCluster(5), handshake.SigningKey{1}.Pairing(), ownKey.Public()
	client, body := newClient(c, handshake.Kept{}), make([]byte, 80)
	getsIn(client, asking(c, checkin.Reply{Seats: checkin.Seats{1, 2, 3, 4, 5}}))
	pair, signed := pairing(public), ownKey.Sign(home, bytes.Clone(body))
	for name, step := range map[string]func(){
		"pair key":             func() { pairing(public) },
		"tag":                  func() { pair.Tag(home, body) },
		"check a signature":    func() { handshake.Verify(public, home, signed) },
		"sign from the key":    func() { ownKey.Sign(home, body) },
		"nonce, tags and sign": func() { client.Open(&reporting) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
