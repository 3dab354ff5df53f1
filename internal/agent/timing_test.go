package agent

import (
	"testing"
	"time"

	"prearm/device"
)

func TestTheTimingsFitTogether(t *testing.T) {
	for _, c := range []struct {
		why             string
		shorter, longer time.Duration
	}{
		{"two renewals may fail before the equipment lets go", 3 * renewInterval, revertTimeout},
		{"a command is answered before it is renewed", commandTimeout, renewInterval},
		{"one failed read does not end a response", idlePollInterval + commandTimeout, silenceTimeout},
		{"the agent gives up on silent equipment before the revert timer does", silenceTimeout, revertTimeout},
		{"a response that comes too late is still seen", maxResponseDelay, followTimeout},
		{"the filter leaves the equipment most of its second", 2 * filterReadings * device.SamplePeriod, maxResponseDelay},
		{"the agent wakes before a reading is stale", maxSleepInterval, device.StaleAfter},
		{"the trial renews its command before that reverts", trialRenewDelay, trialRevertTimeout},
	} {
		if c.shorter >= c.longer {
			t.Errorf("it is no longer true that %s: %v is not less than %v", c.why, c.shorter, c.longer)
		}
	}
}
