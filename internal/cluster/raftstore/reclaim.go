package raftstore

import (
	"fmt"
	"maps"
	"slices"
)

// Groups cut their logs at different times, so a segment empties bit by bit, and an idle or halted
// group could keep it for ever. Once over half of the WAL is waste, the live records of the
// emptiest segment are written again, and it is deleted. So no byte is copied more than once on average.

// slackSegments of waste are allowed in any case.
const slackSegments = 4

// A rotation is a segment that has filled, and the first batch that went to the next.
type rotation struct {
	full *segment
	next *Batch
}

// runUpkeep makes segments ahead of need, from the given number on, and reclaims old ones.
// It offers no segment until the last but one is all synced, which [WAL.resume] relies on.
func (w *WAL) runUpkeep(number uint64) {
	for ; w.makeSpare(number) == nil && w.reclaim() == nil; number++ {
		select {
		case r := <-w.filled:
			<-r.next.done
			if w.guard.Background("closing a file of the log", r.full.file.Close) != nil || r.next.err != nil {
				return
			}
			w.mu.Lock()
			r.full.file = nil
			w.sealed = append(w.sealed, r.full)
			w.mu.Unlock()
			if w.guard.Background("closing a file of the log", w.saveManifest) != nil {
				return
			}
		case <-w.ctx.Done():
			return
		}
	}
}

func (w *WAL) makeSpare(number uint64) error {
	return w.guard.Background("adding a file to the log", func() error {
		s, err := w.createSegment(number)
		if err == nil {
			w.spare <- s
		}
		return err
	})
}

func (w *WAL) reclaim() error {
	logs, victims := w.chooseVictims()
	if len(victims) == 0 {
		return nil
	}
	var moves []move
	for _, l := range logs {
		copied, err := l.copyOut(victims)
		if err != nil {
			return err
		}
		moves = append(moves, copied...)
	}
	// This also syncs whatever has made the other records needless.
	if err := w.flush(w.ctx); err != nil {
		return err
	}
	w.mu.Lock()
	for _, m := range moves {
		if s := m.log.slot(m.index); s != nil && s.place == m.from {
			s.place = m.to
		}
	}
	w.sealed = slices.DeleteFunc(w.sealed, func(s *segment) bool { return slices.Contains(victims, s) })
	w.mu.Unlock()
	if err := w.guard.Background("cutting the log", w.saveManifest); err != nil {
		return err
	}
	for _, s := range victims { // with no sync: a file that comes back holds nothing that counts
		if err := w.guard.Background("cutting the log", func() error { return w.folder.FS.Remove(w.folder.path(s.name())) }); err != nil {
			return err
		}
	}
	return nil
}

// chooseVictims returns the segments to delete. They hold at most about two segments of live records.
func (w *WAL) chooseVictims() (logs []*Log, victims []*segment) {
	w.mu.Lock()
	for _, group := range slices.Sorted(maps.Keys(w.logs)) {
		logs = append(logs, w.logs[group])
	}
	candidates := w.movable()
	w.mu.Unlock()
	live := map[*segment]int{}
	for _, l := range logs {
		l.countLive(live)
	}
	excess := -slackSegments * w.segmentSize
	for _, s := range candidates {
		excess += s.size - 2*live[s]
	}
	slices.SortStableFunc(candidates, func(a, b *segment) int { return live[a] - live[b] })
	copied := 0
	for _, s := range candidates {
		if gain := s.size - 2*live[s]; live[s] == 0 || excess > 0 && gain > 0 && copied < 2*w.segmentSize {
			victims = append(victims, s)
			excess -= gain
			copied += live[s]
		}
	}
	return logs, victims
}

// movable returns the sealed segments that hold nothing of a log which is yet to be opened. The caller holds w.mu.
func (w *WAL) movable() []*segment {
	pinned := map[*segment]bool{}
	for _, lives := range w.unopened {
		for _, records := range lives {
			for _, r := range records {
				pinned[r.batch.segment] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(w.sealed), func(s *segment) bool { return pinned[s] })
}

// segment returns nil for a record that is in no file. The caller holds the WAL's lock.
func (p place) segment() *segment {
	if p.batch == nil {
		return nil
	}
	return p.batch.segment
}

// countLive adds the bytes that the log needs in each segment.
func (l *Log) countLive(live map[*segment]int) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	in, size := l.votePlace.segment(), l.votePlace.size
	for i := range l.slots {
		if s := l.slots[i].segment(); s != in {
			live[in] += size
			in, size = s, 0
		}
		size += l.slots[i].size
	}
	live[in] += size
}

// A move is an entry that has been written again.
type move struct {
	log      *Log
	index    uint64
	from, to place
}

// copyOut writes again the log's records that are in the given segments.
func (l *Log) copyOut(victims []*segment) (moves []move, err error) {
	w := l.wal
	w.mu.Lock()
	if slices.Contains(victims, l.votePlace.segment()) {
		l.addVote()
	}
	for i, s := range l.slots {
		if slices.Contains(victims, s.segment()) {
			moves = append(moves, move{log: l, index: l.base.Index + 1 + uint64(i), from: s.place})
		}
	}
	w.mu.Unlock()
	reader := recordReader{folder: w.folder}
	defer reader.close()
	return moves, w.guard.Background("cutting the log", func() error {
		for i, m := range moves {
			r, err := reader.read(m.from)
			if err != nil {
				return fmt.Errorf("reading entry %d of %v: %w", m.index, l.group, err)
			}
			w.mu.Lock()
			if s := l.slot(m.index); s != nil && s.place == m.from { // or else the copy would outrank a newer entry
				moves[i].to = w.add(r)
			}
			w.mu.Unlock()
		}
		return nil
	})
}
