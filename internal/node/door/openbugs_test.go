package door

import (
	"testing"

	"prearm/internal/sys/known"
)

// Line 370. The stranger's connections all come within the operator's handshake, and from the operator's own address.
func TestAStrangerPushesOutNoOperatorWhoHasYetToShowAToken(t *testing.T) {
	if known.Bug(t, "N5", "was closed for room") {
		return
	}
	p := newPort(t)
	closed := p.connect("")
	if p.flood(""); closed() {
		t.Error("the operator's connection was closed for room")
	}
}
