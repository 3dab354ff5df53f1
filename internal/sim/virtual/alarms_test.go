package virtual

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/node"
	"prearm/internal/node/nodedir"

	"prearm/api"
	"prearm/internal/sim/thief"
	"prearm/internal/sys/depth"
)

// shippedTerms is a calm fleet with a lease of two minutes, and so a check-in every 20 s.
const shippedTerms = `
regions: [{name: north, devices: 120, mw: 0.09}, {name: south, devices: 80, mw: 0.06}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
`

var errNoWarning = errors.New("there is no such warning")

// warningNow returns the message of one of the cluster's warnings.
func (o *operator) warningNow(code string) (string, error) {
	cluster, err := o.client.Cluster(o.ctx)
	i := slices.IndexFunc(cluster.Warnings, func(w api.Warning) bool { return w.Code == code })
	if i < 0 {
		return "", errors.Join(err, fmt.Errorf("%w as %s", errNoWarning, code))
	}
	return cluster.Warnings[i].Message, nil
}

func warned(code, text string, within time.Duration) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			message, err := o.warningNow(code)
			if err == nil && !strings.Contains(message, text) {
				return fmt.Errorf("the warning is %q, and does not say %q", message, text)
			}
			return err
		})
	}
}

func notWarned(code string, within time.Duration) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			if message, err := o.warningNow(code); !errors.Is(err, errNoWarning) {
				return fmt.Errorf("there is a warning: %s", message)
			}
			return nil
		})
	}
}

// thiefIsNamed demands the alarm within one check-in period and a half.
func thiefIsNamed(period time.Duration) chore {
	return warned("homes_impersonated", "where node "+site(stolenMachine).Name+" is", period*3/2)
}

func TestForgedRequestsRaiseAnAlarmThatNamesTheNode(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	th := new(thieves)
	s := parsed(t, `name: forgery
duration: 130s
faults: [{at: 1s, do: reboot_devices, share: 0.5, for: 200ms}, {at: 9s, do: rollback_devices, share: 0.5, age: 10s, for: 200ms}]`+shippedTerms)
	s.Contract.LongestLease = time.Hour
	play(t, s, crash,
		at(35*time.Second), notWarned("homes_impersonated", 0),
		th.stealNode, th.impersonate, thiefIsNamed(20*time.Second),
		th.shutOutNode, notWarned("homes_impersonated", time.Second), at(125*time.Second), notWarned("homes_impersonated", 0))
}

// fakeAStorm has a device that is not enrolled repeat a report, as a revoked home could.
func fakeAStorm(o *operator) error {
	m := o.machines[0]
	secrets, err := node.ReadSecrets(m.disk, nodedir.DataPath(folder, m.name))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(o.ctx)
	time.AfterFunc(124*time.Second, cancel)
	return thief.Flood{Secret: secrets[0]}.Start(ctx, o.target())
}

func TestOneHomeCannotStopTheFleetRenewingItsKeys(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	play(t, parsed(t, "name: false-storm\nduration: 125s"+shippedTerms), crash,
		fakeAStorm, at(3*time.Second), rotateKeys, allRenewed(2*time.Minute))
}

func TestASecretThatManyHomesStillNeedRaisesAnAlarm(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	dropHellos := func(drop bool) chore {
		return func(o *operator) error {
			o.udp.dropsHellos.Store(drop)
			return nil
		}
	}
	play(t, parsed(t, "name: no-hellos\nduration: 15m"+shippedTerms), crash,
		dropHellos(true), rotateKeys, at(9*time.Minute), notWarned("keys_not_renewed", 0),
		warned("keys_not_renewed", "100% of homes", 2*time.Minute),
		dropHellos(false), notWarned("keys_not_renewed", 4*time.Minute))
}
