package handshake

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"math/bits"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/seal"
	"prearm/protocol/wire"
)

const (
	// minPieceSize is the least size in bytes of any piece of a directory but the last. It bounds the
	// hellos that fetching one can take.
	minPieceSize = 256
	// maxUnanswered is how many sends in a row may go unanswered before a device
	// tries the nodes that it was not asked to use: two rounds of its gateways.
	maxUnanswered = 2 * len(checkin.Gateways{})
	// maxGivenUp is how many unanswered requests are remembered: 40 s of them, at the shortest life.
	maxGivenUp = 32
	// A device that is asked again for a hello which it has sent checks in after helloRetryDelay, and so is soon asked once more.
	// It does that at most quickHellos times for one key, in case no hello of the whole fleet is getting through.
	helloRetryDelay, quickHellos = 2 * time.Second, 3
)

// Config is a device's own key, and what its credential says of the cluster.
type Config struct {
	Device    checkin.DeviceID
	Key       DeviceKey
	Authority checkin.PublicKey
	// Serial is the lowest serial number of a directory that the device accepts.
	Serial uint64
	// Gateways are the nodes to try first; only their addresses are used. There must be at least one.
	Gateways []*directory.Node
	// Protocols are the later versions of the check-in that the device speaks.
	Protocols checkin.Protocols
	// OpenDirectory, if set, stands in for [directory.Open], so that the devices
	// of one process can share the result.
	OpenDirectory func(checkin.PublicKey, []byte) (*directory.Directory, error)
}

// Kept is what a device should keep on disk, so that a whole region need not make handshakes at once
// after a power cut. Nothing waits for it to be synced.
type Kept struct {
	Directory *directory.Directory // nil until the first is fetched
	Key       TrafficKey           // zero until the first welcome
	// Revocation, unless nil, says that the device has left the fleet. The shell must hand the equipment back, and
	// neither command it nor send anything again.
	Revocation *Revocation
}

// LastTheft returns the directory's LastTheft, or zero if there is no directory yet.
func (k Kept) LastTheft() uint64 {
	if k.Directory == nil {
		return 0
	}
	return k.Directory.LastTheft
}

// A Client encrypts one device's requests and decrypts the replies, and makes a handshake whenever a
// gateway asks for one. It has no timer: if a hello is lost, the request's next resend leads to
// another. It is not safe for concurrent use.
type Client struct {
	key   seal.Key
	iv    seal.IV
	body  []byte // of the open request
	plain []byte
	// givenUp are the newest requests that were replaced unanswered, since the last reply.
	givenUp []seal.RequestID
	// answered is the request that last had a reply.
	answered seal.RequestID

	sent       bool             // iv has been used
	waiting    bool             // for the open request's reply
	renewing   bool             // the open request neither reports nor acknowledges
	protocol   checkin.Protocol // not kept on disk: each boot begins with the first
	unanswered int
	gateways   [len(checkin.Gateways{})]*directory.Node
	// greeted says whose notices have been answered with a hello since the last Send.
	greeted [len(checkin.Gateways{})]bool

	kept   Kept
	config *Config
	own    *ecdh.PrivateKey // nil until it is needed
	pen    pen
	pairs  pairs
	// nonce goes in every hello until the next welcome. It is zero while no handshake is under way.
	nonce Nonce
	// asked is the nonce of the last hello to each gateway. A piece may bear any of them, so a stolen
	// node cannot make the device ignore one by welcoming it meanwhile (promise 9).
	asked [len(checkin.Gateways{})]Nonce
	// partial has the start of a newer directory from each gateway. On a slow line several are sending
	// at once, and neither they nor a stolen node may make the device start another's again.
	partial map[int][]byte
	// moved has the nodes that signposts have shown to be elsewhere than the directory says.
	moved map[uint16]movedNode
	// strangers counts the replies that have named a node which the directory lacks.
	strangers uint
	// invited counts the replies that have asked it to renew its key, since its last welcome.
	invited int
	// seeking says that the hellos under way are for a newer directory alone, since the key is good.
	seeking bool
}

// NewClient returns a client that starts with the directory and the key in kept, if there are any.
func NewClient(config *Config, kept Kept) *Client {
	c := &Client{config: config, kept: Kept{Revocation: kept.Revocation}, protocol: checkin.FirstProtocol}
	for i := range c.gateways {
		c.gateways[i] = config.Gateways[i%len(config.Gateways)]
	}
	if kept.Directory != nil && kept.Directory.Serial >= config.Serial {
		c.useDirectory(kept.Directory)
	}
	if kept.Key != (TrafficKey{}) {
		c.useKey(kept.Key)
	}
	return c
}

// Kept returns what is to be kept on disk.
func (c *Client) Kept() Kept { return c.kept }

// Gateway returns the node behind one of the device's gateways.
func (c *Client) Gateway(gateway int) *directory.Node {
	return c.whereIs(c.gateways[gateway%len(c.gateways)])
}

// Protocol returns the version that the device now speaks.
func (c *Client) Protocol() checkin.Protocol { return c.protocol }

// Open makes q the open request, in place of any other.
func (c *Client) Open(q *checkin.Request) {
	if c.waiting && c.sent {
		c.givenUp = append(c.givenUp, c.iv.Request())
		c.givenUp = slices.Delete(c.givenUp, 0, max(len(c.givenUp)-maxGivenUp, 0))
	}
	c.body = q.Append(c.body[:0])
	if q.NeedsProof() {
		c.body = c.pen.sign(c.config.Key, c.config.Device, c.pairs.tag(c.config.Device, c.body))
	}
	c.renewing = !q.HasReports() && !q.AckOnly
	c.sent = false
	c.waiting = true
}

// Send appends the next attempt at the open request to b or, if the device has
// no key, a hello. Ask for the [Client.Gateway] afterwards: this may change it.
func (c *Client) Send(b []byte, gateway int) []byte {
	clear(c.greeted[:])
	c.unanswered++
	if c.unanswered > maxUnanswered {
		c.protocol = checkin.FirstProtocol // the cluster may have been restored from before its upgrade
	}
	if c.unanswered > maxUnanswered && c.kept.Directory != nil {
		c.tryOtherNode(gateway % len(c.gateways))
	}
	if c.key == (seal.Key{}) {
		return c.appendHello(b, gateway)
	}
	return c.appendAttempt(b, gateway)
}

// tryOtherNode replaces one of the device's gateways with a node of the directory that is not among them.
func (c *Client) tryOtherNode(gateway int) {
	nodes := c.kept.Directory.Nodes
	for i := range nodes {
		if n := &nodes[(c.unanswered+i)%len(nodes)]; !slices.Contains(c.gateways[:], n) {
			c.gateways[gateway] = n
			return
		}
	}
}

func (c *Client) appendAttempt(b []byte, gateway int) []byte {
	if c.sent {
		c.iv = c.iv.Next()
	} else {
		c.iv = seal.NewIV(c.Gateway(gateway).ID)
	}
	c.sent = true
	body := c.config.Protocols.Encode(c.body, c.protocol)
	return seal.AppendRequest(b, seal.Sender{Device: c.config.Device, Epoch: c.kept.Key.Epoch}, c.key, c.iv, body)
}

func (c *Client) appendHello(b []byte, gateway int) []byte {
	if c.nonce == (Nonce{}) {
		rand.Read(c.nonce[:])
	}
	c.asked[gateway%len(c.asked)] = c.nonce
	hello := c.hello()
	hello.Offset = len(c.partial[gateway])
	return hello.Append(b)
}

func (c *Client) hello() Hello {
	hello := Hello{Device: c.config.Device, Nonce: c.nonce}
	if c.kept.Directory != nil {
		hello.Serial = c.kept.Directory.Serial
	}
	return hello
}

// A Result is what a gateway's message calls for. The zero Result means that it was ignored.
type Result struct {
	// Replied says that it was the open request's reply, which has been decoded.
	Replied bool
	// Late says that it was the reply to a request that had been given up. The shell must call the
	// device's NoteLateReply.
	Late bool
	// Reminded says that the gateway has sent the last reply again, since the open request has not reached it. The shell should call the device's NoteReminder.
	Reminded bool
	// Redirected says that the reply names the gateway to prefer. The shell must call the device's
	// Prefer with Preferred, after the device has taken the reply.
	Redirected bool
	Preferred  int
	// Avoid says, by their indexes, which gateways the reply says to avoid. The shell may pass it to the device's Avoid.
	Avoid [len(checkin.Gateways{})]bool
	// Send, unless nil, is to go to the same gateway at once.
	Send []byte
	// Changed says that there is something new in [Client.Kept].
	Changed bool
	// Theft says that a node which the device trusted has turned out to be stolen. The shell must call
	// the device's NoteTheft, which opens a new request.
	Theft bool
}

// Receive takes any message from a gateway.
func (c *Client) Receive(message []byte, gateway int, reply *checkin.Reply) Result {
	if len(message) == 0 {
		return Result{}
	}
	bears := func(nonce Nonce) bool { return nonce != (Nonce{}) && bytes.HasPrefix(message[1:], nonce[:]) }
	switch kind := message[0]; {
	case kind == kindNotice:
		return c.receiveNotice(message[1:], gateway)
	case kind == kindPiece && slices.ContainsFunc(c.asked[:], bears):
		return c.receivePiece(message[1+len(c.nonce):], gateway)
	case kind == kindWelcome && bears(c.nonce):
		return c.receiveWelcome(message, gateway)
	case kind == kindRevocation && len(message) == 1+len(Revocation{}):
		return c.receiveRevocation(Revocation(message[1:]))
	default:
		return c.receiveReply(message, gateway, reply)
	}
}

func (c *Client) receiveReply(message []byte, gateway int, reply *checkin.Reply) Result {
	if c.key == (seal.Key{}) || !c.sent {
		return Result{}
	}
	plain, err := seal.OpenReply(c.plain[:0], c.key, c.iv.Request(), message)
	if err != nil {
		return Result{Late: c.answersGivenUp(message), Reminded: c.reminds(message)}
	}
	body, in := c.config.Protocols.Decode(plain)
	if reply.Decode(body) != nil {
		return Result{}
	}
	if reply.Newer {
		c.protocol = min(in+1, c.config.Protocols.Newest())
	}
	c.plain = plain
	first := c.waiting
	c.waiting = false
	c.unanswered = 0
	c.givenUp, c.answered = nil, c.iv.Request()
	if first && c.renewing {
		c.prepareToReport(reply.Seats, message)
	}
	c.followSignpost(reply)
	result := Result{Replied: true}
	if reply.Avoid != (checkin.Avoid{}) {
		for i, n := range c.gateways {
			result.Avoid[i] = n.ID != 0 && slices.Contains(reply.Avoid[:], n.ID)
		}
	}
	switch {
	case first && reply.Renew:
		if c.invited++; 1 < c.invited && c.invited <= 1+quickHellos {
			reply.Next = min(reply.Next, helloRetryDelay)
		}
		c.seeking, result.Send = false, c.appendHello(nil, gateway)
	case first && c.kept.Directory != nil:
		if c.renewing && c.lacksNodes(reply) {
			c.seeking, result.Send = true, c.appendHello(nil, gateway)
		} else if reply.Gateways != (checkin.Gateways{}) {
			result.Redirected, result.Preferred = true, c.useGateways(reply.Gateways)
		}
	}
	return result
}

// lacksNodes reports whether to ask for a newer directory, because a reply names
// a node that is not listed. There may be no newer one, so it asks ever less often.
func (c *Client) lacksNodes(reply *checkin.Reply) bool {
	stranger := func(id uint16) bool { return id != 0 && c.kept.Directory.Node(id) == nil }
	if !slices.ContainsFunc(reply.Gateways[:], stranger) && !slices.ContainsFunc(reply.Seats[:], stranger) {
		return false
	}
	c.strangers++
	return bits.OnesCount(c.strangers) == 1
}

// prepareToReport does the next report's public-key arithmetic ahead of the dip.
func (c *Client) prepareToReport(seats checkin.Seats, reply []byte) {
	c.pen.fill(c.config.Key, c.body, reply)
	if seats != (checkin.Seats{}) && c.kept.Directory != nil {
		c.pairs.follow(c.exchanger(), seats, c.kept.Directory)
	}
}

func (c *Client) answersGivenUp(message []byte) bool {
	return slices.ContainsFunc(c.givenUp, func(request seal.RequestID) bool {
		_, err := seal.OpenReply(c.plain[:0], c.key, request, message)
		return err == nil
	})
}

func (c *Client) reminds(message []byte) bool {
	plain, err := seal.OpenReply(c.plain[:0], c.key, c.answered, message)
	if err != nil {
		return false
	}
	var reply checkin.Reply
	body, _ := c.config.Protocols.Decode(plain)
	return reply.Decode(body) == nil && reply.Reminder
}

// useGateways switches to the gateways that the cluster asks for, and returns the index of the first.
// Those that the device already has
// keep their indexes, since the device knows a gateway only by its index.
func (c *Client) useGateways(asked checkin.Gateways) int {
	chosen := c.kept.Directory.Choose(asked, c.config.Device)
	added := slices.DeleteFunc(slices.Clone(chosen[:]), func(n *directory.Node) bool { return slices.Contains(c.gateways[:], n) })
	for i, n := range c.gateways {
		if len(added) > 0 && !slices.Contains(chosen[:], n) {
			c.gateways[i] = added[0]
			added = added[1:]
		}
	}
	return max(slices.Index(c.gateways[:], chosen[0]), 0)
}

// receiveNotice answers a notice with a hello. It keeps the key in use, since the notice may be
// forged, or from a gateway that has yet to get the newest secret. On a slow line every notice is
// for a request that has been given up, so those count too.
func (c *Client) receiveNotice(request []byte, gateway int) Result {
	named := func(id seal.RequestID) bool { return bytes.Equal(request, id[:]) }
	ours := c.sent && named(c.iv.Request()) || slices.ContainsFunc(c.givenUp, named)
	greeted := &c.greeted[gateway%len(c.greeted)]
	if *greeted || !ours {
		return Result{}
	}
	*greeted, c.seeking = true, false
	return Result{Send: c.appendHello(nil, gateway)}
}

func (c *Client) receivePiece(rest []byte, gateway int) Result {
	r := wire.NewReader(rest)
	total := int(r.UpTo(directory.MaxSize))
	offset := int(r.UpTo(directory.MaxSize))
	piece := r.Take(r.Len())
	partial := c.partial[gateway]
	follows := offset == 0 || offset == len(partial)
	if r.Failed() || !follows || len(piece) < min(minPieceSize, total-offset) {
		return Result{}
	}
	if offset == 0 && bytes.HasPrefix(partial, piece) {
		return Result{} // a copy, which must not start a second exchange
	}
	partial = append(partial[:offset], piece...)
	if len(partial) < total {
		if c.partial == nil {
			c.partial = map[int][]byte{}
		}
		c.partial[gateway] = partial
		return Result{Send: c.appendHello(nil, gateway)}
	}

	open := directory.Open
	if c.config.OpenDirectory != nil {
		open = c.config.OpenDirectory
	}
	d, err := open(c.config.Authority, partial)
	delete(c.partial, gateway)
	if err != nil || d.Serial < c.config.Serial || d.Serial <= c.hello().Serial {
		return Result{}
	}
	theft := c.kept.Directory != nil && d.LastTheft > c.kept.Directory.Serial
	c.partial = nil
	c.useDirectory(d)
	if !theft && c.seeking && c.key != (seal.Key{}) {
		c.nonce, c.seeking = Nonce{}, false
		return Result{Changed: true}
	}
	if !theft {
		return Result{Changed: true, Send: c.appendHello(nil, gateway)}
	}
	// The thief may know the traffic key, so drop it. The next Send is then a hello, which asks for another.
	c.kept.Key = TrafficKey{}
	c.key = seal.Key{}
	c.waiting = false
	return Result{Changed: true, Theft: true}
}

// useDirectory keeps the gateways that are still listed, and replaces the rest.
func (c *Client) useDirectory(d *directory.Directory) {
	c.kept.Directory, c.strangers, c.moved = d, 0, nil
	if c.pairs.from != nil {
		c.pairs.follow(c.exchanger(), c.pairs.seats, d) // after a restore every node has a new key
	}
	var gateways [len(c.gateways)]*directory.Node
	for i, old := range c.gateways {
		if n := d.At(old.UDP); !slices.Contains(gateways[:], n) {
			gateways[i] = n
		}
	}
	d.Fill(gateways[:], uint64(c.config.Device))
	c.gateways = gateways
}

func (c *Client) receiveWelcome(message []byte, gateway int) Result {
	if c.kept.Directory == nil {
		return Result{}
	}
	hello := c.hello()
	key, ok := hello.openWelcome(message, c.kept.Directory, c.exchanger())
	if !ok {
		return Result{}
	}
	c.nonce, c.invited = Nonce{}, 0
	result := Result{Changed: key != c.kept.Key}
	c.useKey(key)
	if c.waiting {
		result.Send = c.appendAttempt(nil, gateway)
	}
	return result
}

func (c *Client) receiveRevocation(r Revocation) Result {
	if c.kept.Revocation != nil || !r.Valid(c.config.Authority, c.config.Device, c.config.Key.Public()) {
		return Result{}
	}
	c.kept.Revocation = &r
	return Result{Changed: true}
}

func (c *Client) useKey(key TrafficKey) {
	c.kept.Key = key
	c.key = seal.Expand(key.Value)
}
