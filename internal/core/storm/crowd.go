package storm

import (
	"time"

	"prearm/protocol/unit"
)

// A node is crowded for crowdLinger after crowdPerCore reports and acknowledgements have been answered for each of
// its spare cores within crowdWindow. At that rate they take about a tenth of its time. The linger is for the last homes, which set the p99.
const (
	crowdPerCore = 300
	crowdWindow  = 100 * time.Millisecond
	crowdLinger  = 2 * time.Second
	// leastCrowd is more than a gateway takes from one home at once.
	leastCrowd = 20
)

// A Crowd tells from a gateway's requests when its node is short of time. One home cannot make it so, within its rate limit.
type Crowd struct {
	// Until is when the node stops being crowded, unless more come.
	Until unit.Instant

	since unit.Instant
	count int
}

// Add counts reports and acknowledgements that a node with so many spare cores has answered.
func (c *Crowd) Add(requests int, cores float64, now unit.Instant) {
	if now.Sub(c.since) > crowdWindow {
		c.since, c.count = now, 0
	}
	if c.count += requests; c.count >= max(int(crowdPerCore*cores), leastCrowd) {
		c.Until = max(c.Until, now.Add(crowdLinger))
	}
}
