package multiraft

// runApplier applies entries as they are committed. Each replica has its own, so groups use all cores.
func (rep *Replica) runApplier() {
	var waiting backlog
	for {
		select {
		case <-rep.consensus.committed:
		case <-rep.ctx.Done():
			return
		}
		for more := true; more; {
			rep.yieldToLeaders()
			rep.yieldToClients(&waiting)
			more = rep.applyNext()
		}
	}
}

// applyNext applies one entry, and reports whether another is committed.
func (rep *Replica) applyNext() bool {
	if rep.acquire(rep.ctx, rep.applying) != nil {
		return false
	}
	defer func() { <-rep.applying }()
	next := rep.delivered + 1
	if rep.ctx.Err() != nil || !rep.refilled() || next > rep.consensus.commit.Load() {
		return false
	}
	entry, err := rep.entry(next)
	if err != nil {
		rep.fail(err)
		return false
	}
	if len(entry.Data) > 0 {
		rep.deliver(entry)
	}
	rep.delivered = next
	rep.store.Log.Release(next)
	return next < rep.consensus.commit.Load()
}

// refilled reports whether the log reaches the barrier, and so has all that the seat acknowledged before this start. Until
// then a disk that was empty or damaged counts as lost (promise 6). Nor is anything applied, since the seat may have forgotten a hold.
func (rep *Replica) refilled() bool {
	if rep.store.Last().Before(rep.elector.barrier.Load().last) {
		return false
	}
	return rep.store.Whole() || rep.store.Log.Unsynced().Wait(rep.ctx) == nil && rep.store.SetWhole(true) == nil
}

func (rep *Replica) entry(index uint64) (entry *logEntry, err error) {
	err = rep.store.Read(index, index, func(e *logEntry) bool {
		entry = e
		return false
	})
	return entry, err
}

// deliver takes a committed entry, also on a halted replica. The caller holds rep.applying.
func (rep *Replica) deliver(entry *logEntry) {
	r, _ := recordIn(entry) // applyRecord halts at one that is unreadable
	rep.endHolds(entry, r)
	rep.resumeIfNotSkipped()
	rep.delivered = entry.Index
	rep.growth.add(len(entry.Data))
	switch r.kind {
	case skip:
		rep.carryOutSkip(span{r.number, entry.Index})
	case hold:
		rep.answer(entry, entry.Index) // which the leader needs, to ask who has it
		fallthrough
	default:
		rep.applyEntry(entry)
	}
	if r.kind != 0 {
		rep.answer(entry, nil) // also on a halted replica
	}
}

// restoreOwnSnapshot gives the machine the state that the log goes on from, at the start, unless it has that.
func (rep *Replica) restoreOwnSnapshot() error {
	if rep.store.SnapshotPosition() == rep.lastApplied() {
		return nil
	}
	if err := rep.acquire(rep.ctx, rep.applying); err != nil {
		return err
	}
	defer func() { <-rep.applying }()
	return rep.restore()
}

// restore goes on from the saved snapshot. The caller holds rep.applying.
func (rep *Replica) restore() error {
	at, err := rep.replaceMachine()
	if err == nil {
		rep.delivered = at.Index
		rep.growth.reset()
	}
	return err
}
