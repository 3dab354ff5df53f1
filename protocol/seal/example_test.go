package seal_test

import (
	"fmt"
	"log"

	"prearm/protocol/checkin"
	"prearm/protocol/seal"
)

// A check-in goes from a device to a node in one datagram.
func Example() {
	// A device gets its traffic key from package handshake. A node derives the same key.
	sender := seal.Sender{Device: 7, Epoch: 1}
	keyring := seal.NewKeyring(seal.Secret{Epoch: 1, Value: [32]byte{1, 2, 3}})
	trafficKey, _ := keyring.Key(sender)

	// The device encodes its request, seals it, and wraps it in a CoAP POST.
	request := checkin.Request{Number: checkin.NewNumber(1, 1), Offer: 3000}
	sealed := seal.AppendRequest(nil, sender, seal.Expand(trafficKey), seal.NewIV(0), request.Append(nil))
	datagram := seal.AppendPost(nil, seal.Exchange{MessageID: 1}, sealed)

	// The node undoes each step. It believes the sender only once the message has opened.
	_, payload, err := seal.ParsePost(datagram)
	exitOn(err)
	parsed, err := seal.ParseRequest(payload)
	exitOn(err)
	key, _ := keyring.Key(parsed.Sender)
	body, err := parsed.Open(nil, seal.Expand(key))
	exitOn(err)
	var received checkin.Request
	exitOn(received.Decode(body))

	fmt.Printf("device %d offers %d W\n", parsed.Sender.Device, received.Offer)
	// Output: device 7 offers 3000 W
}

func exitOn(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
