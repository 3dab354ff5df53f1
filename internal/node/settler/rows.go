package settler

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Whoever settles an event nearly always fetches its CSV next. So a leader writes a large cut's rows while it has
// the records, and holds them until then. That spares it reading and placing every report a second time.

const (
	// leastReadyRows is fewer than are worth it.
	leastReadyRows = 1000
	// maxReadyBytes has room for about 800,000 rows. The oldest go first, and are made again if they are asked for.
	maxReadyBytes = 48 << 20
)

// A rowWriter makes [portion.Rows].
type rowWriter struct {
	task  *task
	side  plan.Side
	sheet settlement.Sheet
	// plain has the latest few rows. They are compressed while they are in the processor's cache, and added to blocks.
	plain  bytes.Buffer
	packed []byte
	blocks [][]byte
	// named are the devices whose rows have a name.
	named []checkin.DeviceID
}

func (s *Settler) rowWriter(t *task) *rowWriter {
	return &rowWriter{task: t, side: s.FleetConfig().Envelope.Side}
}

func (w *rowWriter) add(records []settlement.Record) {
	w.plain.Reset()
	w.task.Format.Encode(&w.plain, w.sheet.Rows(&w.task.Revision, w.task.Region, records, w.side))
	w.packed = s2.Encode(w.packed[:cap(w.packed)], w.plain.Bytes())
	w.blocks = append(w.blocks, wire.Bytes(nil, w.packed))
	for i := range records {
		if records[i].Name != "" {
			w.named = append(w.named, records[i].ID)
		}
	}
}

func (w *rowWriter) bytes() []byte { return slices.Concat(w.blocks...) }

// unpackRows reads what a [rowWriter] wrote.
func unpackRows(packed []byte) ([]byte, error) {
	size, r := 0, wire.NewReader(packed)
	for r.More() {
		n, _ := s2.DecodedLen(r.Bytes()) // decoding it will fail too
		if size += n; size > maxRowBytes {
			return nil, fmt.Errorf("a shard's records take over %d bytes, which is more than any shard's can", maxRowBytes)
		}
	}
	rows := make([]byte, 0, size)
	for r = wire.NewReader(packed); r.More(); {
		some, err := s2.Decode(rows[len(rows):size], r.Bytes())
		if err != nil {
			return nil, err
		}
		rows = append(rows, some...) // which is in place already
	}
	return rows, r.End()
}

// A rowsKey is the same only for tasks that give the same rows, apart from names.
type rowsKey struct {
	format settlement.Format
	region string
	event  settlement.EventID
	number int
	made   unit.UTC
	cut    settlement.Cut
	// No rows outlast a loss of reports, or a theft.
	epoch, lastTheft uint64
}

func (s *Settler) rowsKey(t *task) rowsKey {
	r, config := &t.Revision, s.FleetConfig()
	return rowsKey{t.Format, t.Region, r.Event.ID, r.Number, r.Made, t.Cut, config.Epoch, config.Keys.LastTheft}
}

type readyRows struct {
	key   rowsKey
	named []checkin.DeviceID
	rows  []byte
}

type rowStock struct {
	mu    sync.Mutex
	ready []readyRows
}

func (st *rowStock) put(r readyRows) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.ready = append(st.ready, r)
	size := 0
	for i, r := range slices.Backward(st.ready) {
		if size += len(r.rows) + 8*len(r.named); size > maxReadyBytes {
			st.ready = slices.Delete(st.ready, 0, i+1)
			return
		}
	}
}

func (st *rowStock) take(key rowsKey) (r readyRows, found bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	i := slices.IndexFunc(st.ready, func(r readyRows) bool { return r.key == key })
	if i >= 0 {
		r = st.ready[i]
		st.ready = slices.Delete(st.ready, i, i+1)
	}
	return r, i >= 0
}

// anyErased reports whether the name of any of a cut's devices has been erased.
func (s *Settler) anyErased(ctx context.Context, cut settlement.Cut, devices []checkin.DeviceID) (bool, error) {
	roster, err := s.roster(ctx, cut.Shard, cut.Through)
	erased := map[checkin.DeviceID]bool{}
	for i := range roster {
		if roster[i].Name == "" {
			erased[roster[i].ID] = true
		}
	}
	return slices.ContainsFunc(devices, func(id checkin.DeviceID) bool { return erased[id] }), err
}

// makeRows answers a task that has a format.
func (s *Settler) makeRows(ctx context.Context, t *task) (portion, error) {
	if ready, found := s.stock.take(s.rowsKey(t)); found {
		if erased, err := s.anyErased(ctx, t.Cut, ready.named); !erased {
			return portion{Cut: t.Cut, Rows: ready.rows}, err
		}
	}
	w := s.rowWriter(t)
	p, err := s.readPortion(ctx, &t.Revision, t.Cut, w.add)
	p.Rows = w.bytes()
	return p, err
}
