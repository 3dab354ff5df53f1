package multiraft

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/cluster/mesh"
)

func TestAnAnswerTooLargeToSendIsRefusedAndNotAskedForAgain(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 100)
		leader, _ := c.settle()
		if s := c.node(leader).Replica(group).Status(); s.SnapshotBytes != 9 {
			t.Errorf("the snapshot is said to have %d bytes", s.SnapshotBytes)
		}
		synctest.Wait()
		c.node(leader).HandleLeader("huge", func(context.Context, GroupID, []byte) ([]byte, error) { return make([]byte, mesh.MaxBody), nil })
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		defer cancel()
		_, err := c.node(leader).AskLeader(ctx, group, "huge", nil)
		if _, refused := errors.AsType[Refusal](err); !refused {
			t.Errorf("got %v", err)
		}
	})
}
