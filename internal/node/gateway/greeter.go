package gateway

import (
	"context"
	"runtime"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// A welcome costs 165 µs, as much as opening and sealing 80 check-ins, and anyone
// can ask for one. So handshakes have queues and a share of the cores of their own, and a
// flood of them can delay only other handshakes.
const (
	// maxHellos bounds one shard's queue. What does not fit is sent again by its device.
	maxHellos = 512
	// helloTimeout is the age beyond which a queued hello is dropped.
	helloTimeout = 2 * time.Second
	// welcomeBatch is how many welcomes a core makes between rests: about 5 ms of work.
	welcomeBatch = 32
	// After making welcomes, a core rests for this many times as long as it worked. That leaves
	// check-ins half of the core in calm, and seven eighths in a storm. Just after the secrets were
	// discarded every check-in needs a welcome first, so the longer rest then applies only while
	// check-ins are queueing.
	usualRest    = 1
	queueingRest = 7
	// queueingWait is the wait beyond which a storm's check-ins count as queueing. With no queue, a
	// check-in waits for storm.UrgentInterval (40 ms) and one commit.
	queueingWait = 150 * time.Millisecond

	// Answers that an unauthenticated sender can trigger, such as notices, are rate limited. At most
	// batchSize of them go out in each paceInterval, which is 25,600 a second.
	paceInterval = 5 * time.Millisecond
	maxPaced     = 4096
)

// Keys are what a gateway needs to open requests and to welcome devices. They are
// replaced, never changed. A gateway without a secret answers nothing.
type Keys struct {
	Secrets   []seal.Secret // oldest first
	Directory *directory.Directory
	Signer    handshake.Signer
	// RecoveringUntil is a few minutes after the secrets were last discarded, or zero.
	RecoveringUntil unit.Instant
}

func (k *Keys) newest() seal.Secret { return k.Secrets[len(k.Secrets)-1] }

// A greeting is a hello that waits for its welcome.
type greeting struct {
	handshake.Hello
	from    returnPath
	arrived unit.Instant
}

// greet answers a hello with a piece of the directory, or queues it for a welcome.
func (g *Gateway) greet(from returnPath, message []byte, keys *Keys, now unit.Instant) Outcome {
	hello, err := handshake.ParseHello(message)
	if err != nil {
		return Malformed
	}
	if hello.Serial < keys.Directory.Serial {
		if !g.sendPaced(from, hello.AppendPiece(nil, keys.Directory)) {
			return Overflow
		}
		return Directed
	}
	queue := g.hellos(hello.Device.Shard())
	if queue == nil {
		return Refused
	}
	select {
	case queue <- greeting{Hello: hello, from: from, arrived: now}:
		return underway
	default:
		return Overflow
	}
}

// hellos returns a shard's queue of hellos, or nil if there is no such shard. Each shard has its own
// queue, so a shard without a leader delays no other.
func (g *Gateway) hellos(id shard.ID) chan greeting {
	if queue, ok := g.greetings.Load(id); ok {
		return queue.(chan greeting)
	}
	if _, exists := g.cfg.Topology().RegionOf(id); !exists {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	queue, known := g.greetings.LoadOrStore(id, make(chan greeting, maxHellos))
	if !known && g.ctx.Err() == nil {
		g.tasks.Go(func() { g.welcomeAll(id, queue.(chan greeting)) })
	}
	return queue.(chan greeting)
}

// invitesHellos reports whether a device of the shard may be asked to renew its key now: there is no
// storm, and the queue of hellos is under a quarter full. If not, a later check-in will do.
func (g *Gateway) invitesHellos(id shard.ID, now unit.Instant) bool {
	return !g.inStorm(now) && len(g.hellos(id)) < maxHellos/4
}

func (g *Gateway) welcomeAll(id shard.ID, queue chan greeting) {
	var batch []greeting
	for {
		select {
		case first := <-queue:
			batch = append(batch[:0], first)
		case <-g.ctx.Done():
			return
		}
		for len(queue) > 0 && len(batch) < maxHellos/4 {
			batch = append(batch, <-queue)
		}
		publicKeys := g.lookUp(id, batch)
		for start := 0; start < len(publicKeys); start += welcomeBatch {
			end := min(start+welcomeBatch, len(batch))
			g.welcome(batch[start:end], publicKeys[start:end])
		}
	}
}

// lookUp returns the devices' enrolled public keys. If the shard does not answer, it turns every hello
// away and returns nil.
func (g *Gateway) lookUp(id shard.ID, batch []greeting) []checkin.PublicKey {
	devices := make([]checkin.DeviceID, len(batch))
	for i := range batch {
		devices[i] = batch[i].Device
	}
	ctx, cancel := context.WithTimeout(g.ctx, helloTimeout)
	defer cancel()
	keys, err := g.cfg.Shards.PublicKeys(ctx, id, devices)
	if err == nil && len(keys) == len(batch) {
		return keys
	}
	for i := range batch {
		batch[i].from.answerNothing()
	}
	g.counts.add(Unheard, len(batch))
	return nil
}

// welcome answers a few hellos on one core, and then rests that core.
func (g *Gateway) welcome(batch []greeting, publicKeys []checkin.PublicKey) {
	select {
	case g.welcoming <- struct{}{}:
		defer func() { <-g.welcoming }()
	case <-g.ctx.Done():
		return
	}
	began, keys := g.cfg.Clock.Now(), g.cfg.Keys()
	keyring := seal.NewKeyring(keys.Secrets...)
	var outcomes tally
	var packets []udp.Packet
	for i := range batch {
		greeting := &batch[i]
		message, outcome := greeting.answer(keys, keyring, publicKeys[i], began)
		outcomes[outcome]++
		if outcome == Welcomed {
			packets = greeting.from.deliver(packets, message)
		} else {
			greeting.from.answerNothing()
		}
	}
	now := g.cfg.Clock.Now()
	g.counts.addAll(&outcomes)
	g.cfg.Conn.Send(packets)

	rest := usualRest * now.Sub(began)
	if g.inStorm(now) && (now >= keys.RecoveringUntil || g.checkInsAreQueueing(now)) {
		rest = queueingRest * now.Sub(began)
	}
	runtime.Gosched()
	clock.Sleep(g.ctx, min(rest, helloTimeout/10)) // at most 200 ms: a longer time means that the process was paused
}

// checkInsAreQueueing reports whether an urgent check-in has waited here for longer than queueingWait. When
// the devices' keys have been discarded none does, since each device is still waiting for its welcome.
func (g *Gateway) checkInsAreQueueing(now unit.Instant) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, b := range g.batchers {
		if b.longestWait(now) > queueingWait {
			return true
		}
	}
	return false
}

func (g *greeting) answer(keys *Keys, keyring *seal.Keyring, to checkin.PublicKey, now unit.Instant) ([]byte, Outcome) {
	switch {
	case to == checkin.PublicKey{}:
		return nil, Refused
	case len(keys.Secrets) == 0, now.Sub(g.arrived) > helloTimeout:
		return nil, Overflow
	}
	key := handshake.TrafficKey{Epoch: keys.newest().Epoch}
	key.Value, _ = keyring.Key(seal.Sender{Device: g.Device, Epoch: key.Epoch})
	message, err := g.AppendWelcome(nil, keys.Signer, to, key)
	if err != nil {
		return nil, Refused
	}
	return message, Welcomed
}

// sendPaced queues a rate-limited answer, and reports whether there was room.
func (g *Gateway) sendPaced(to returnPath, message []byte) bool {
	for _, p := range to.deliver(nil, message) {
		select {
		case g.paced <- p:
		default:
			return false
		}
	}
	return true
}

func (g *Gateway) pace() {
	var batch []udp.Packet
	for {
		select {
		case first := <-g.paced:
			batch = append(batch[:0], first)
		case <-g.ctx.Done():
			return
		}
		for len(g.paced) > 0 && len(batch) < batchSize {
			batch = append(batch, <-g.paced)
		}
		g.cfg.Conn.Send(batch)
		clock.Sleep(g.ctx, paceInterval)
	}
}
