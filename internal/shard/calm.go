package shard

import (
	"time"

	"prearm/internal/ledger"
)

// noticing is the longest that one device can see a dip before another does (promise 1).
const noticing = time.Second

// A calm is what the requests of one entry say of the grid. A request that
// names a plan was made after that plan was granted, so its word can be dated
// however long it was on its way. That frees the room of homes that have lost
// power far sooner than Entry.Quiet, which must allow for any usual delay.
type calm struct {
	quiet, all int
	// ages are of the two newest plans that quiet requests named. It takes two,
	// so that one faulty meter cannot speak for the grid.
	ages [2]time.Duration
	aged int
}

func (c *calm) hear(quiet bool, l *ledger.Ledger, a *ledger.Account) {
	if c.all++; !quiet {
		return
	}
	c.quiet++
	age, known := l.HeldFor(a)
	if !known {
		return
	}
	if c.aged++; c.aged == 1 || age < c.ages[0] {
		c.ages = [2]time.Duration{age, c.ages[0]}
	} else if c.aged == 2 || age < c.ages[1] {
		c.ages[1] = age
	}
}

func (c *calm) tell(l *ledger.Ledger) {
	if c.aged >= len(c.ages) && c.quiet > c.all/2 {
		l.Quiet(c.ages[1] + noticing)
	}
}
