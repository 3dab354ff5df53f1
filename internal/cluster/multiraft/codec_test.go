package multiraft

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/hashicorp/raft"

	"prearm/internal/cluster/archive"
	"prearm/protocol/wire"
)

// Whatever a decoder accepts, it reads alike once encoded again.
func FuzzDecoders(f *testing.F) {
	f.Add(appendEntries(nil, &raft.AppendEntriesRequest{Term: 3, PrevLogEntry: 7, PrevLogTerm: 2, Entries: []*raft.Log{{Term: 3, Data: []byte("x")}}}))
	f.Add(historyChunk{1, 9, []archive.Block{{Index: 4, Minutes: []int64{-1, 5}, Data: []byte("x")}}}.append(nil))
	f.Add(voteRequest{term: 3, last: position{Term: 2, Index: 7}, preVote: true}.append(nil))
	f.Add(peerStatus{term: 3, last: position{Term: 2, Index: 7}, leading: true}.encode())
	f.Add(raftReply{3, 7, true}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		stable(t, b, whole(func(r *wire.Reader) *raft.AppendEntriesRequest { return readEntries(r, 0) }),
			func(req *raft.AppendEntriesRequest) []byte { return appendEntries(nil, req) })
		stable(t, b, whole(readChunk), func(p historyChunk) []byte { return p.append(nil) })
		stable(t, b, whole(readVoteRequest), func(q voteRequest) []byte { return q.append(nil) })
		stable(t, b, whole(readAddress), func(e address) []byte { return e.append(nil) })
		stable(t, b, decodePeerStatus, peerStatus.encode)
		stable(t, b, decodeRaftReply, raftReply.encode)
		_, _, _, _ = decodeHead(b)
		_, _ = readFrame(bytes.NewReader(b))
	})
}

func whole[T any](read func(*wire.Reader) T) func([]byte) (T, error) {
	return func(b []byte) (T, error) {
		r := wire.NewReader(b)
		v := read(&r)
		return v, r.End()
	}
}

func stable[T any](t *testing.T, b []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	first, err := decode(b)
	if err != nil {
		return
	}
	if again, err := decode(encode(first)); err != nil || !reflect.DeepEqual(first, again) {
		t.Errorf("%+v came back as %+v, %v", first, again, err)
	}
}
