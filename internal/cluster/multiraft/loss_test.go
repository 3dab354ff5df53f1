package multiraft

import (
	"testing"
	"time"
)

// The survivors keep running, so no decision reaches them, and one of them will lead.
func TestAMachineHearsOfALossBeforeAnyNewEntry(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 30)
		c.settle()
		var earlier uint64
		for _, decided := range []Decision{{AcceptLoss: true, Time: 5000}, {AcceptLoss: true, Time: 1000}} { // a clock may go back
			c.wipe(1, 2, 3)
			c.start(1, 2, 3)
			c.save(4, 5*time.Second)
			c.decide(decided)
			c.mustSave(4, 1)
			loss := c.node(c.status(4).Leader).loss.Load()
			if loss <= earlier {
				t.Fatalf("the leader knows of loss %d, and the one before was %d", loss, earlier)
			}
			earlier = loss
			c.recover()
		}
	})
}

func TestALossIsRememberedUntilItIsInTheLog(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.settle()
		c.node(1).Replica(group).store.NoteLoss(7) // and then every node lost power
		c.kill(everyone...)
		c.recover()
		for _, id := range everyone {
			if loss := c.node(id).loss.Load(); loss != 7 {
				t.Errorf("node %d knows of loss %d", id, loss)
			}
		}
	})
}

func TestADecisionThatIsNotNeededIsNoLoss(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 3)
		c.kill(everyone...)
		c.wipe(1, 2)
		c.start(everyone...)
		c.decide(Decision{AcceptLoss: true, Time: 1000})
		c.recover()
		if loss := c.node(3).loss.Load(); loss != 0 {
			t.Errorf("the machine was told of loss %d", loss)
		}
	})
}
