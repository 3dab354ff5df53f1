package fleet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/klauspost/compress/gzip"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// The state holds the revisions of only a few events. The leader shelves the others: they go to the group's history, on
// disk, and leave a slip. A command that needs them brings them back. See journal/ten-years-of-books.md.

const (
	// atHand is how many events' revisions the state keeps.
	atHand = 64
	// slipsPerReach is how many slips share one of [Books.Reaches].
	slipsPerReach = 64
)

// A Slip stands for an event's shelved revisions. It has what commands about other events need of them.
type Slip struct {
	// Sum begins the SHA-256 of their JSON, which has Size bytes.
	Sum  []byte
	Size int
	// Number counts the slips before it.
	Number int
	Traces []uint32
	// Finals are the revisions that are closed, and the last.
	Finals []Final
	// Epoch is the last's.
	Epoch uint64
}

// A Final is what retention needs of a revision.
type Final struct {
	From        unit.UTC // of its event's reports
	FirstMinute int64    // the least of its cuts'
	Closed      bool     `json:",omitempty"`
}

// A Reach is the furthest that some revisions have cut each shard's log.
type Reach map[shard.ID]uint64

// A Shelving has an event's revisions, as the history keeps them. Two builds may compress differently, so they go in the log.
type Shelving struct {
	Event settlement.EventID
	Gzip  []byte
}

// Key returns what the slip's deposit is filed under. That is far above any audit entry's number.
func (s Slip) Key() int64 { return int64(1<<62 | binary.BigEndian.Uint64(s.Sum)>>2) }

// Open returns the revisions in a deposit, or nil if they are not the slip's.
func (s Slip) Open(deposit []byte) (revisions []settlement.Revision) {
	if text := s.unzip(deposit); text == nil || DecodeStrictly(bytes.NewReader(text), &revisions) != nil {
		return nil
	}
	return revisions
}

func (s Slip) unzip(deposit []byte) []byte {
	zip, err := gzip.NewReader(bytes.NewReader(deposit))
	if err != nil {
		return nil
	}
	text := make([]byte, s.Size)
	if _, err := io.ReadFull(zip, text); err != nil || !bytes.Equal(sumOf(text), s.Sum) {
		return nil
	}
	return text
}

func sumOf(text []byte) []byte {
	sum := sha256.Sum256(text)
	return sum[:16]
}

func textOf(revisions []settlement.Revision) []byte {
	text, _ := json.Marshal(revisions) // they came from JSON
	return text
}

// NextShelving returns the command that shelves the oldest event of those at hand, and its weight, or nil if there are few enough.
func (b *Books) NextShelving() (_ *Shelving, weight int) {
	if len(b.Statements) <= atHand {
		return nil, 0
	}
	id := slices.Min(slices.Collect(maps.Keys(b.Statements)))
	var deposit bytes.Buffer
	zip := gzip.NewWriter(&deposit)
	_, _ = zip.Write(textOf(b.Statements[id])) // a bytes.Buffer takes everything
	_ = zip.Close()
	return &Shelving{id, deposit.Bytes()}, weightOf(b.Statements[id])
}

func (s *State) shelve(x *Shelving) *Refusal {
	revisions := s.Statements[x.Event]
	text := textOf(revisions)
	slip := Slip{Sum: sumOf(text), Size: len(text), Number: s.Shelvings}
	if len(revisions) == 0 || slip.unzip(x.Gzip) == nil {
		return refuse(Stale, "the revisions of event %d have changed", x.Event)
	}
	if s.Slips == nil {
		s.Slips = make(map[settlement.EventID]Slip)
	}
	if slip.Number%slipsPerReach == 0 {
		s.Reaches = append(s.Reaches, Reach{})
	}
	reach := s.reachOf(slip)
	for i := range revisions {
		r := &revisions[i]
		final := Final{From: r.Event.Reports().From, FirstMinute: math.MaxInt64, Closed: r.Closed}
		for _, cut := range r.Cuts {
			final.FirstMinute, reach[cut.Shard] = min(final.FirstMinute, cut.FirstMinute), max(reach[cut.Shard], cut.Through)
		}
		if r.Closed || i == len(revisions)-1 {
			slip.Finals = append(slip.Finals, final)
		}
		slip.Traces, slip.Epoch = slices.Compact(append(slip.Traces, r.Trace)), r.Epoch
	}
	s.Slips[x.Event], s.Shelvings = slip, s.Shelvings+1
	delete(s.Statements, x.Event)
	s.filing = Filing{[]int64{slip.Key()}, x.Gzip}
	return nil
}

func (b *Books) reachOf(s Slip) Reach { return b.Reaches[s.Number/slipsPerReach] }

// A Filing is a deposit for the group's history.
type Filing struct {
	Keys    []int64
	Deposit []byte
}

// TakeFiling returns what the last entry has filed, if anything. The caller must store it.
func (s *State) TakeFiling() (f Filing) {
	f, s.filing = s.filing, Filing{}
	return f
}

// Shelved returns the event whose revisions a command needs, and where it carries their deposit. That is nil if it needs none.
func (c *Command) Shelved() (_ settlement.EventID, deposit *[]byte) {
	switch x := c.Change.(type) {
	case *Revise:
		return x.Revision.Event.ID, &x.Shelved
	case *Close:
		return x.Event, &x.Shelved
	}
	return 0, nil
}

// unshelve brings back the revisions that a command needs. They stay at hand, whatever becomes of it.
func (b *Books) unshelve(c *Command) *Refusal {
	id, deposit := c.Shelved()
	slip, shelved := b.Slips[id]
	if deposit == nil || !shelved {
		return nil
	}
	revisions := slip.Open(*deposit)
	if revisions == nil {
		return refuse(Stale, "the statement of event %d was being moved to the disk: try again", id)
	}
	b.Statements[id] = revisions
	delete(b.Slips, id)
	return nil
}

// WithShelf returns a view of the books whose answers include shelved revisions. Applying an entry has no disk, and needs none.
func (b *Books) WithShelf(fetch func(Slip) []settlement.Revision) *Books {
	view := *b
	view.fetch = fetch
	return &view
}

// revisions returns an event's, wherever they are.
func (b *Books) revisions(id settlement.EventID) []settlement.Revision {
	if slip, shelved := b.Slips[id]; shelved {
		return b.fetch(slip)
	}
	return b.Statements[id]
}

// tracesOf returns the sums of the traces that an event's revisions were made from.
func (b *Books) tracesOf(id settlement.EventID) []uint32 {
	sums := slices.Clone(b.Slips[id].Traces)
	for _, r := range b.Statements[id] {
		sums = append(sums, r.Trace)
	}
	return sums
}
