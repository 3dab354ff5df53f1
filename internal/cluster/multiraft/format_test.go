package multiraft

import (
	"fmt"
	"slices"
	"testing"

	"prearm/internal/core/format"
	"prearm/internal/core/format/formattest"
)

func TestFormatOfRaftsMessages(t *testing.T) {
	formattest.Pin(t, format.Shipped.Newest().Number, "raft.txt", slices.Concat(
		[]string{fmt.Sprintf("%x # an append", sampleAppend().append(nil))},
		formattest.Encoded(func(a address) []byte { return a.append(nil) }),
		formattest.Encoded(func(q voteRequest) []byte { return q.append(nil) }),
		formattest.Encoded(func(c historyChunk) []byte { return c.append(nil) }),
		formattest.Encoded(voteReply.encode),
		formattest.Encoded(func(a appendReply) []byte { return a.append(nil) }),
		formattest.Encoded(func(p snapshotPart) []byte { return p.append(nil) }),
		formattest.Encoded(peerStatus.encode),
		formattest.Encoded(record.encode),
	))
}
