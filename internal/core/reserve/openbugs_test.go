package reserve

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
)

// Line 14. The south has taken its smaller share, whose cover is 100 W, but its last summary is from before that.
func TestNoOfferIsPublishedOverASmallerCoverThoughTheBorrowersSummaryIsOld(t *testing.T) {
	if known.Bug(t, "C170", "is published as covering") {
		return
	}
	if south := offeredTwice(halvingTheSouth(), shard.Assignment{Revision: 1, Share: 800, Cover: 25}, 20); south.Borrowed > 100 {
		t.Errorf("the south is published as covering %d W", south.Borrowed)
	}
}
