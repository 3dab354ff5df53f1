// Package door takes any device's packet, opens it, and forwards it in a batch
// to its shard. Every node is a door, so the work on packets, which is most of
// the cost, spreads evenly however uneven the regions are, and an election is
// hidden from the devices.
//
//	socket ▶ inbox ▶ clerks (open, admit) ▶ a lane per shard ▶ leader
//	socket ◀──────── clerks (seal) ◀ outbox ◀───┘
package door

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/clock"
	"prearm/internal/seal"
	"prearm/internal/shard"
	"prearm/internal/udp"
	"prearm/internal/unit"
)

const (
	// batchSize is how many packets are read, opened or sealed at a time.
	batchSize = 128
	// maxClerks is as many as one reader keeps busy.
	maxClerks = 8
	// An emptied socket is left to fill for a while. Waking for each packet
	// would cost more than all else that is done with it.
	calmNap  = 25 * time.Millisecond
	stormNap = 2 * time.Millisecond
)

// Shards is where a door sends what it has opened.
type Shards interface {
	CheckIn(ctx context.Context, id shard.ID, batch shard.Batch, urgent bool) (shard.Answers, error)
	// PublicKeys returns the devices' enrolled keys: zero for one that is unknown or revoked.
	PublicKeys(ctx context.Context, id shard.ID, devices []checkin.DeviceID) ([]checkin.PublicKey, error)
	Time() unit.UTC
}

// Config is a Door's world.
type Config struct {
	// Conn is the door's to close.
	Conn udp.Conn
	// Paced says that Conn holds senders to a rate, as [udp.Pace] does.
	Paced bool
	// Keys returns the present ones.
	Keys func() *Keys
	// Notice returns what devices are to be told now.
	Notice func() *Notice
	Shards Shards
	Clock  clock.Clock
}

// A Door serves devices over UDP and, as an http.Handler, over HTTPS.
type Door struct {
	cfg    Config
	counts counts
	inbox  *backlog[udp.Packet]
	outbox outbox
	lanes  sync.Map // shard.ID to *lane
	// stormUntil is that of the lane that saw a storm last.
	stormUntil atomic.Int64

	greetings sync.Map      // shard.ID to chan greeting
	welcoming chan struct{} // holds a token for each core that makes welcomes, or rests from it
	paced     chan udp.Packet

	ctx   context.Context
	stop  context.CancelFunc
	mu    sync.Mutex // orders the start of a lane with Close
	tasks sync.WaitGroup
}

// Open starts to serve.
func Open(cfg Config) *Door {
	d := &Door{cfg: cfg, inbox: newBacklog[udp.Packet](), outbox: newOutbox()}
	d.ctx, d.stop = context.WithCancel(context.Background())
	cores := min(runtime.GOMAXPROCS(0), maxClerks)
	d.welcoming = make(chan struct{}, cores)
	d.paced = make(chan udp.Packet, maxPaced)
	d.tasks.Go(d.read)
	d.tasks.Go(d.pace)
	for range cores {
		d.tasks.Go(d.newClerk().open)
		d.tasks.Go(d.newClerk().answer)
	}
	return d
}

// Close stops serving. Requests in flight go unanswered, and will be resent.
func (d *Door) Close() {
	d.mu.Lock()
	d.stop()
	d.mu.Unlock()
	_ = d.cfg.Conn.Close() // nothing is buffered that could be lost
	d.tasks.Wait()
}

// read does nothing but empty the socket, so that it keeps up with a burst.
func (d *Door) read() {
	batch := udp.NewBatch(batchSize, seal.MaxDatagram)
	for d.ctx.Err() == nil {
		n, err := d.cfg.Conn.Receive(batch, time.Second)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n == 0 {
			continue
		}
		d.counts.add(Overflow, len(d.inbox.put(compact(batch[:n]), d.cfg.Clock.Now())))
		switch {
		case n == batchSize:
		case d.inStorm(d.cfg.Clock.Now()):
			time.Sleep(stormNap)
		default:
			time.Sleep(calmNap)
		}
	}
}

func (d *Door) inStorm(now unit.Instant) bool { return now < unit.Instant(d.stormUntil.Load()) }

// post queues replies. Each is counted when it is sent, or dropped.
func (d *Door) post(replies []answered) {
	d.counts.add(Overflow, d.outbox.put(replies, d.cfg.Clock.Now()))
}

// compact copies packets into no more memory than they need.
func compact(batch []udp.Packet) []udp.Packet {
	size := 0
	for _, p := range batch {
		size += len(p.Data)
	}
	packets, memory := make([]udp.Packet, len(batch)), make([]byte, 0, size)
	for i, p := range batch {
		memory = append(memory, p.Data...)
		packets[i] = udp.Packet{Data: memory[len(memory)-len(p.Data):], Addr: p.Addr}
	}
	return packets
}

// lane returns the lane to a shard. Only a packet under a true key gets this
// far, so there are no more lanes than shards.
func (d *Door) lane(id shard.ID) *lane {
	if l, ok := d.lanes.Load(id); ok {
		return l.(*lane)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	fresh := newLane(d, id)
	l, known := d.lanes.LoadOrStore(id, fresh)
	if !known && d.ctx.Err() == nil {
		d.tasks.Go(fresh.run)
	}
	return l.(*lane)
}
