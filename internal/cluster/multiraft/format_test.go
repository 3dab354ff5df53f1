package multiraft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"prearm/internal/core/format"
	"prearm/internal/core/format/formattest"
)

func TestFormatOfRaftsMessages(t *testing.T) {
	entries := &raft.AppendEntriesRequest{Term: 5, PrevLogTerm: 3, PrevLogEntry: 7, LeaderCommitIndex: 6, Entries: []*raft.Log{{Term: 4, Data: []byte("x")}}}
	formattest.Pin(t, format.Shipped.Newest().Number, "raft.txt", slices.Concat(
		[]string{fmt.Sprintf("%x # an append", appendEntries(nil, entries))},
		formattest.Encoded(func(a address) []byte { return a.append(nil) }),
		formattest.Encoded(func(q voteRequest) []byte { return q.append(nil) }),
		formattest.Encoded(func(c historyChunk) []byte { return c.append(nil) }),
		formattest.Encoded(raftReply.encode),
		formattest.Encoded(peerStatus.encode),
		formattest.Encoded(record.encode),
	))
}
