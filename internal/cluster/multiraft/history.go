package multiraft

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"prearm/internal/cluster/archive"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A snapshot leaves out the history, so a replica that needs one is first sent the
// deposits that it lacks. A shelf always holds an unbroken start of the history,
// which makes one number enough to say how far it has got, even after a crash.
//
// But a replica that missed a skip may have applied what the others left out, and a snapshot would
// carry it past that record. Such deposits are the last on its shelf, and the leader has none there.
// So a chunk starts at the leader's deposit before it, and the replica removes any that lie between.

var errChunkFull = errors.New("the chunk is full")

// readHistory returns a chunk of bounded size that starts after the given index.
func (rep *Replica) readHistory(after, through uint64) (historyChunk, error) {
	return readHistory(rep.store.Shelf, after, through, rep.host.limits.chunk)
}

func readHistory(shelf *archive.Shelf, after, through uint64, fullSize int) (historyChunk, error) {
	p := historyChunk{after: after, through: through}
	if shelf == nil {
		return p, nil
	}
	size := 0
	err := shelf.Deposits(after, through, func(b archive.Deposit) error {
		if size >= fullSize {
			p.through = b.Index - 1
			return errChunkFull
		}
		b.Data = bytes.Clone(b.Data)
		p.deposits = append(p.deposits, b)
		size += len(b.Data) + 16
		return nil
	})
	if errors.Is(err, errChunkFull) {
		err = nil
	}
	return p, err
}

// sendHistory brings a follower's shelf up to an index that this replica has applied.
func (rep *Replica) sendHistory(ctx context.Context, seat int, through uint64) error {
	var next historyChunk // at first empty, to learn what it holds
	for {
		reply, err := rep.call(ctx, seat, methodHistory, next.append)
		if err != nil {
			return err
		}
		r := wire.NewReader(reply)
		held := r.Uint()
		if err := r.End(); err != nil || held >= through {
			return err
		}
		next, err = rep.nextChunk(held, through)
		if err != nil {
			return err
		}
	}
}

// nextChunk returns the chunk for a replica whose history is whole up to held.
func (rep *Replica) nextChunk(held, through uint64) (historyChunk, error) {
	after, err := rep.store.Shelf.Last(held)
	if err != nil {
		return historyChunk{}, err
	}
	return rep.readHistory(after, through)
}

func (rep *Replica) serveHistory(ctx context.Context, _ int, r *wire.Reader) ([]byte, error) {
	p := readChunk(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	if !rep.started() {
		return nil, errNotReady
	}
	held, err := rep.historyHeld()
	if err != nil {
		return nil, err
	}
	if p.after <= held && held < p.through {
		if err := rep.saveHistoryInTurn(ctx, p); err != nil {
			return nil, err
		}
		held = p.through
	}
	return wire.Uint(nil, held), nil
}

// saveHistoryInTurn keeps catching up from crowding out a storm: a node takes in one
// chunk at a time, and then leaves the disk alone for as long again.
func (rep *Replica) saveHistoryInTurn(ctx context.Context, p historyChunk) error {
	if err := rep.acquire(ctx, rep.host.savingHistory); err != nil {
		return err
	}
	defer func() { <-rep.host.savingHistory }()
	began := time.Now()
	err := rep.saveHistory(ctx, p)
	clock.Sleep(ctx, min(time.Since(began), probeInterval))
	return err
}

func (rep *Replica) saveHistory(ctx context.Context, p historyChunk) error {
	if err := rep.acquire(ctx, rep.applying); err != nil { // so that no slow entry adds its deposit meanwhile
		return err
	}
	defer func() { <-rep.applying }()
	gapEnd := p.through
	if len(p.deposits) > 0 {
		gapEnd = p.deposits[0].Index - 1
	}
	if err := rep.store.RemoveHistory(p.after, gapEnd); err != nil {
		return err
	}
	return rep.store.SaveHistory(p.deposits, p.through)
}

// historyHeld returns the index through which no deposit is missing.
func (rep *Replica) historyHeld() (uint64, error) {
	applied := rep.lastApplied().Index
	synced, err := rep.store.HistorySynced()
	return max(applied, synced), err
}

// scrubHistories reads every snapshot, log and shelf through, slowly and again and again. A comparison reads only the
// hashes that were stored with the deposits, and a follower's deposits may not be needed for years. So
// without this a replica would count as a copy of reports that had rotted. Damage stops the node.
func (h *Host) scrubHistories() {
	for pause := firstScrubDelay; clock.Sleep(h.ctx, pause); pause = scrubInterval {
		for _, rep := range h.openReplicas() {
			rep.scrubStore()
			rep.scrubHistory()
		}
	}
}

// scrubStore reads the snapshot and the log. The store's guard hears of any failure.
func (rep *Replica) scrubStore() {
	if rep.store.SnapshotPosition().Index > 0 {
		snapshot, err := rep.store.OpenSnapshot()
		if err != nil {
			return
		}
		for err == nil && clock.Sleep(rep.ctx, scrubStepDelay) {
			_, err = io.CopyN(io.Discard, snapshot, scrubStep)
		}
		snapshot.Close()
	}
	read := 0
	_ = rep.store.EachEntry(func(e *logEntry) { // it ends early if a new snapshot cuts the log
		for read += len(e.Data); read >= scrubStep; read -= scrubStep {
			clock.Sleep(rep.ctx, scrubStepDelay)
		}
	})
}

func (rep *Replica) scrubHistory() {
	var next []byte
	for more := rep.store.Shelf != nil; more && clock.Sleep(rep.ctx, scrubStepDelay); more = next != nil {
		var err error
		if next, err = rep.store.Shelf.Scrub(next, scrubStep); err != nil {
			return // the archive has failed, and is stopping the node
		}
	}
}
