package mesh

import (
	"slices"
	"sync"
	"time"

	"prearm/internal/unit"
	"prearm/internal/wire"
)

// A stamp is one node's clocks at one moment.
type stamp struct {
	incarnation uint64
	reading     unit.Instant
	wall        int64 // nanoseconds since 1970
}

func (s stamp) encode() []byte {
	return wire.Int(wire.Int(wire.Fixed(make([]byte, 0, 28), s.incarnation), s.reading), s.wall)
}

func decodeStamp(b []byte) (stamp, error) {
	r := wire.NewReader(b)
	s := stamp{incarnation: r.Fixed(), reading: unit.Instant(r.Int()), wall: r.Int()}
	return s, r.End()
}

const (
	// A median of three clocks is the least that can outvote a wrong one.
	minClocks = 3
	// A clock that has not been heard for this long has no vote.
	staleAfter = 5 * time.Second
)

// A timekeeper works out cluster time: the median of the nodes' wall clocks,
// carried between pings on this node's monotonic clock.
type timekeeper struct {
	mu     sync.Mutex
	heard  map[NodeID]arrival // this node's own stamps too
	known  bool
	offset int64 // from the monotonic clock to the median wall clock
	// What was last told, and when.
	told   int64
	toldAt unit.Instant
}

type arrival struct {
	stamp
	at unit.Instant
}

func (t *timekeeper) hear(from NodeID, s stamp, now unit.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Stamps come on two connections, so an older one may come second.
	if last := t.heard[from]; last.incarnation == s.incarnation && last.reading > s.reading {
		return
	}
	t.heard[from] = arrival{s, now}
	offsets := make([]int64, 0, 16)
	for _, a := range t.heard {
		if now.Sub(a.at) < staleAfter {
			offsets = append(offsets, a.wall-int64(a.at))
		}
	}
	if len(offsets) >= minClocks {
		slices.Sort(offsets)
		t.offset, t.known = offsets[(len(offsets)-1)/2], true
	}
}

func (t *timekeeper) last(from NodeID) (arrival, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a, ok := t.heard[from]
	return a, ok
}

// tell returns cluster time. When the median has gone back, time runs at half
// speed until the median catches up, so that events keep their order.
func (t *timekeeper) tell(now unit.Instant) unit.UTC {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.known {
		return 0
	}
	now = max(now, t.toldAt)
	least := t.told
	if t.told != 0 {
		least += int64(now-t.toldAt) / 2
	}
	t.told, t.toldAt = max(int64(now)+t.offset, least), now
	return unit.UTC(t.told / int64(time.Millisecond))
}

func (m *Mesh) stamp() stamp {
	return stamp{incarnation: m.incarnation, reading: m.clock.Now(), wall: m.clock.Wall().UnixNano()}
}

func (m *Mesh) ping() message { return message{kind: kindPing, body: m.stamp().encode()} }

func (m *Mesh) hear(from NodeID, ping []byte) error {
	s, err := decodeStamp(ping)
	if err == nil {
		m.time.hear(from, s, m.clock.Now())
	}
	return err
}

// Incarnation is a random number, never zero, that names this process's
// monotonic clock.
func (m *Mesh) Incarnation() uint64 { return m.incarnation }

// Heard returns the newest reading of a node's monotonic clock that has
// arrived here, so that clock has surely passed it.
func (m *Mesh) Heard(node NodeID) (incarnation uint64, reading unit.Instant, ok bool) {
	if node == m.self {
		return m.incarnation, m.clock.Now(), true
	}
	a, ok := m.time.last(node)
	return a.incarnation, a.reading, ok
}

// Time returns cluster time, which never goes back. It is zero until two peers
// have been heard: before that, this node's wall clock could be the wrong one.
func (m *Mesh) Time() unit.UTC { return m.time.tell(m.clock.Now()) }
