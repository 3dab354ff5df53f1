package multiraft

import (
	"bytes"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"prearm/internal/cluster/archive"
	"prearm/protocol/wire"
)

func sampleAppend() appendRequest {
	return appendRequest{5, position{Term: 3, Index: 7}, 6, []*raftpb.Entry{{Term: new(uint64(4)), Data: []byte("x")}}}
}

// Whatever a decoder accepts, it reads alike once encoded again.
func FuzzDecoders(f *testing.F) {
	f.Add(sampleAppend().append(nil))
	f.Add(snapshotPart{3, position{Term: 2, Index: 7}, 5, []byte("x"), true}.append(nil))
	f.Add(historyChunk{1, 9, []archive.Deposit{{Index: 4, Minutes: []int64{-1, 5}, Data: []byte("x")}}}.append(nil))
	f.Add(voteRequest{term: 3, last: position{Term: 2, Index: 7}}.append(nil))
	f.Add(peerStatus{term: 3, last: position{Term: 2, Index: 7}, leading: true}.encode())
	f.Add(appendReply{rejected, 3, position{Term: 2, Index: 7}}.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		stable(t, b, whole(readAppendRequest), func(q appendRequest) []byte { return q.append(nil) })
		stable(t, b, whole(readSnapshotPart), func(p snapshotPart) []byte { return p.append(nil) })
		stable(t, b, whole(readChunk), func(p historyChunk) []byte { return p.append(nil) })
		stable(t, b, whole(readVoteRequest), func(q voteRequest) []byte { return q.append(nil) })
		stable(t, b, whole(readAddress), func(e address) []byte { return e.append(nil) })
		stable(t, b, decodePeerStatus, peerStatus.encode)
		stable(t, b, decodeVoteReply, voteReply.encode)
		stable(t, b, decodeAppendReply, func(a appendReply) []byte { return a.append(nil) })
		var framed bytes.Buffer
		check(t, writeFrame(&framed, b))
		_, _, _, _ = readSnapshot(&framed)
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
