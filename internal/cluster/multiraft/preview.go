package multiraft

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader's machine may show a follower most of an entry before it is proposed. That is a preview. The append then
// names it by its hash, and the follower completes the entry before its log sees it. If it cannot, it is sent the whole.
// See journal/previews.md.

// maxPreviews is how many a follower keeps. Others may commit an entry, and the next be shown, before this one's append comes.
const maxPreviews = 4

type preview struct{ name, end []byte }

func newPreview(end []byte) preview {
	name := sha256.Sum256(end)
	return preview{name[:], end}
}

// previews are a replica's.
type previews struct {
	mu      sync.Mutex
	shown   preview
	shownTo []NodeID  // and not yet sent its name
	kept    []preview // oldest first
}

// NotePreview says that some peers have called [Replica.KeepPreview] with the end of the next entry, unless that is nil. It keeps both arguments.
func (rep *Replica) NotePreview(end []byte, peers []NodeID) {
	var shown preview
	if end != nil {
		shown = newPreview(end)
	}
	p := &rep.previews
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shown, p.shownTo = shown, peers
}

// KeepPreview keeps the bytes with which one of the leader's next entries should end. They must not change.
func (rep *Replica) KeepPreview(end []byte) {
	seen, p := newPreview(end), &rep.previews
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept = append(p.kept, seen); len(p.kept) > maxPreviews {
		p.kept = slices.Delete(p.kept, 0, 1)
	}
}

// shorten leaves out of the last entry what the peer has been shown, and names that. It does so only once, since the peer may have lost it.
func (p *previews) shorten(entries []*raftpb.Entry, peer NodeID) (_ []*raftpb.Entry, omitted []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.Index(p.shownTo, peer)
	if at < 0 || p.shown.end == nil || len(entries) == 0 {
		return entries, nil
	}
	last := entries[len(entries)-1]
	front, found := bytes.CutSuffix(last.Data, p.shown.end)
	if !found {
		return entries, nil
	}
	p.shownTo = slices.Delete(p.shownTo, at, at+1)
	return append(slices.Clone(entries[:len(entries)-1]), &raftpb.Entry{Index: last.Index, Term: last.Term, Data: front}), p.shown.name
}

// complete undoes shorten in place, and reports whether it could.
func (p *previews) complete(entries []*raftpb.Entry, omitted []byte) bool {
	if len(omitted) == 0 {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.IndexFunc(p.kept, func(kept preview) bool { return bytes.Equal(kept.name, omitted) })
	if at < 0 || len(entries) == 0 {
		return false
	}
	last := entries[len(entries)-1]
	last.Data = slices.Concat(last.Data, p.kept[at].end)
	p.kept = slices.Delete(p.kept, 0, at+1)
	return true
}
