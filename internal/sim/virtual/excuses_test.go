package virtual

import (
	"testing"

	"prearm/internal/sys/known"
)

// excuse lets a run break some of the checker's rules, and says why. That is for what the checker is not told of, and for open bugs.
func excuse(why string, checks ...string) chore {
	return func(o *operator) error {
		o.excuse(why, checks...)
		return nil
	}
}

func (c *cluster) excuse(why string, checks ...string) {
	if c.excuses == nil {
		c.excuses = map[string]string{}
	}
	for _, check := range checks {
		c.excuses[check] = why
	}
}

// demandPromises fails the test for each broken check that has no excuse, even if the test is marked as showing a bug.
func (o outcome) demandPromises(t *testing.T, excuses map[string]string) {
	t.Helper()
	for _, check := range o.Broken() {
		if why, excused := excuses[check]; excused {
			t.Logf("%s is broken, and excused: %s", check, why)
		} else {
			o.demand(t, false, "%s: %s is broken. If this run must break it, say why with the chore excuse", known.Unmarked, check)
		}
	}
}
