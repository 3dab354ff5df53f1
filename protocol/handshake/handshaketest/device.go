package handshaketest

import (
	"crypto/sha256"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// DeviceKey returns a key that follows from a name.
func DeviceKey(name string) handshake.DeviceKey { return sha256.Sum256([]byte(name)) }

// UnusedKey returns a stand-in public key, for a device that will never make a handshake. It takes a
// hundredth of the time of a real one.
func UnusedKey(name string) checkin.PublicKey { return sha256.Sum256([]byte("unused " + name)) }

// CheckIn carries a request through to its reply, with any handshake that it
// needs. It gives up at the first message for which ask returns no useful answer.
func CheckIn(c *handshake.Client, q checkin.Request, ask func(message []byte) (answer []byte)) (reply checkin.Reply, ok bool) {
	c.Open(&q)
	for message := c.Send(nil, 0); message != nil; {
		result := c.Receive(ask(message), 0, &reply)
		ok = ok || result.Replied
		message = result.Send
	}
	return reply, ok
}
