package ocpp

import (
	"context"
	"errors"
	"slices"
	"strings"
)

// measurandsKey is the charger's setting for what its samples hold.
const measurandsKey = "MeterValuesSampledData"

// prepare does what each new connection needs before its first sample.
func (c *Charger) prepare(ctx context.Context, s *session) error {
	steps := []func(context.Context, *session) error{c.askForStatus, c.chooseMeasurands}
	for ; s.prepared < len(steps); s.prepared++ {
		if err := steps[s.prepared](ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// askForStatus is for an agent that has restarted: a charger repeats its status only if that has changed (OCPP 1.6, 4.9).
// It need not obey.
func (c *Charger) askForStatus(ctx context.Context, s *session) error {
	if !c.connector.hasStatus() {
		brief, cancel := context.WithTimeout(ctx, lookTimeout)
		defer cancel()
		for _, id := range []int{c.config.Connector, 0} {
			if _, err := s.call(brief, "TriggerMessage", object{"requestedMessage": "StatusNotification", "connectorId": id}); err != nil {
				break
			}
		}
	}
	return nil
}

// chooseMeasurands adds ours to those that the charger samples, and drops the current, and then its own, if it refuses.
// A last refusal is ignored, since it may send these values anyway.
func (c *Charger) chooseMeasurands(ctx context.Context, s *session) error {
	own := sampled(ctx, s)
	var found []string
	if own != nil {
		found = strings.FieldsFunc(*own, func(r rune) bool { return r == ',' || r == ' ' })
	}
	ours := []string{measurePower, measureEnergy, measureCurrent}
	choices := [][]string{union(found, ours), ours, union(found, ours[:2]), ours[:2]}
	for _, list := range slices.CompactFunc(choices, slices.Equal) {
		if slices.Equal(list, found) {
			return nil
		}
		err := s.demand(ctx, "ChangeConfiguration", object{"key": measurandsKey, "value": strings.Join(list, ",")})
		if !errors.Is(err, errRefused) {
			if c.measurands == nil { // a change whose answer is lost may be obeyed
				c.measurands = own
			}
			return err
		}
	}
	return nil
}

// sampled returns the charger's setting, or nil if it does not say.
func sampled(ctx context.Context, s *session) *string {
	brief, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	var answer struct{ ConfigurationKey []struct{ Key, Value string } }
	_ = s.ask(brief, "GetConfiguration", object{"key": []string{measurandsKey}}, &answer)
	for _, setting := range answer.ConfigurationKey {
		if setting.Key == measurandsKey {
			return &setting.Value
		}
	}
	return nil
}

func union(list, more []string) []string {
	missing := slices.DeleteFunc(slices.Clone(more), func(m string) bool { return slices.Contains(list, m) })
	return slices.Concat(list, missing)
}

// putBack leaves the charger's setting as it was found (promise 7).
func (c *Charger) putBack(s *session) {
	if c.measurands != nil {
		ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
		defer cancel()
		_, _ = s.call(ctx, "ChangeConfiguration", object{"key": measurandsKey, "value": *c.measurands}) // the agent is stopping anyway
	}
}
