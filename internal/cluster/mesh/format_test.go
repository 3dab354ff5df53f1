package mesh

import (
	"fmt"
	"slices"
	"testing"

	"prearm/internal/core/format"
	"prearm/internal/core/format/formattest"
)

func TestFormatOfFramesAndPings(t *testing.T) {
	formattest.Pin(t, format.Shipped.Newest().Number, "mesh.txt", slices.Concat(
		[]string{protocolName, fmt.Sprint(kindPart, kindPing, kindRequest, kindCancel, kindReply, kindFailure, kindRemoved, kinds)},
		formattest.Encoded(func(m message) []byte { return appendFrame(nil, m) }),
		formattest.Encoded(stamp.encode),
	))
}
