package optimiser

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/autopaho"

	"prearm/internal/sys/known"
)

// Line 571. The broker has retained a schedule from before the cancel.
func TestACancelOutlastsARestartThoughNoScheduleWasOnDisk(t *testing.T) {
	if known.Bug(t, "H3109", "it wishes 4000 W") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := new(shelf).restart()
		must(t, s.send(fmt.Sprintf(`{"issued": %q, "cancel": true}`, noon), noon))
		_ = s.restart().send(oneStep(noon.Add(-time.Minute), time.Hour, 4000), noon)
		s.want(t, noon, 0)
	})
}

// Line 572.
func TestABrokersOldScheduleDoesNotReplaceOneOfTheSameSecond(t *testing.T) {
	if known.Bug(t, "K3030", "it wishes 1000 W") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s, old := new(shelf).restart(), oneStep(noon, time.Hour, 1000)
		must(t, s.send(old, noon))
		if s.send(oneStep(noon, time.Hour, 2000), noon) == nil { // a tie may be refused
			_ = s.send(old, noon.Add(time.Minute))
			s.want(t, noon.Add(time.Minute), 2000)
		}
	})
}

// A broker sends a retained schedule only once.
func TestAScheduleThatCameWhileTheClockWasBehindIsFollowedLater(t *testing.T) {
	if known.Bug(t, "P3613", "it wishes 0 W") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := new(shelf).restart()
		_ = s.send(oneStep(noon, time.Hour, 1000), noon.Add(-time.Hour))
		s.want(t, noon, 1000)
	})
}

// Some brokers refuse a client with no id. The others keep its old connection, whose will later says "offline".
func TestALinkGivesItsBrokerAClientID(t *testing.T) {
	if known.Bug(t, "P3611", "it has no client id") {
		return
	}
	var c autopaho.ClientConfig
	if (&Link{Config: &MQTTConfig{}, Name: "garage"}).configure(t.Context(), &c, nil, nil); c.ClientID == "" {
		t.Error("it has no client id")
	}
}
