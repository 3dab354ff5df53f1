package notary

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

func TestHomesArePairedDuringTheirEnrolmentOnlyOnIdleCoresAndInCalm(t *testing.T) {
	for name, c := range map[string]struct {
		idle         float64
		busy, during bool
	}{"idle": {idle: 1000, during: true}, "full": {}, "idle, in a dip": {idle: 1000, busy: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const homes = 20
				var mu sync.Mutex
				state := shard.New(1)
				n := &Notary{cfg: Config{
					Keys: Keys{IdleCores: func() float64 { return c.idle }}, Clock: clock.NewRuntime(), Busy: func() bool { return c.busy },
					Read: func(_ context.Context, _ shard.ID, f func(*shard.Shard)) error {
						mu.Lock()
						defer mu.Unlock()
						f(state)
						return nil
					},
				}}
				n.pairs.init(handshake.SigningKey{1})
				go n.Pair(t.Context())
				for i := range uint64(homes) {
					a := roster.Applicant{Name: fmt.Sprint("home-", i), Kind: checkin.Battery, Rating: unit.Kilowatt, PublicKey: handshake.NewDeviceKey().Public()}
					a.ID = checkin.Place(a.Name, []shard.ID{1})
					_ = n.cfg.Read(t.Context(), 1, func(s *shard.Shard) {
						s.Apply(i+1, 0, &shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{a}}}, false)
					})
					n.NoteRoster(1, true)
					time.Sleep(leastLull / 2)
				}
				if paired := n.Stats().Paired; c.during && paired != homes || !c.during && paired != 0 {
					t.Errorf("%d were paired during the enrolment", paired)
				}
				if time.Sleep(2 * mostLull); n.Stats().Paired != homes {
					t.Errorf("%d were paired in all", n.Stats().Paired)
				}
			})
		})
	}
}

func TestFiveNodesOnOneMachineShareWhatAnEnrolmentLeaves(t *testing.T) {
	const cores, left, steps = 16, 6, 100
	var each, used float64
	for range steps {
		each = steer(each, max(left-5*float64(int(each)), 0), cores)
		used += 5 * float64(int(each)) / steps
	}
	if used < left-1 || used > left+1 {
		t.Errorf("they took %.1f cores, of the %d that were left", used, left)
	}
}
