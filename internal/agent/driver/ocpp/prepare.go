package ocpp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// measurandsKey is the charger's setting for what its samples hold.
const measurandsKey = "MeterValuesSampledData"

// maxLookups is how often a charger may leave a request for that setting unanswered.
const maxLookups = 3

// measurands is what the driver knows of that setting.
type measurands struct {
	// own is what the charger had, or nil if it has not said. unanswered counts the requests for it.
	own        *string
	unanswered int
	changed    bool
}

// prepare does what each new connection needs before its first sample.
func (c *Charger) prepare(ctx context.Context, s *session) error {
	steps := []func(context.Context, *session) error{c.askForStatus, c.lookUpMeasurands, c.chooseMeasurands}
	for ; s.prepared < len(steps); s.prepared++ {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("charger: no answer: %w", err)
		}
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
		for _, id := range []int{c.config.Connector, 0} {
			if _, err := s.call(ctx, "TriggerMessage", object{"requestedMessage": "StatusNotification", "connectorId": id}); err != nil {
				break
			}
		}
	}
	return nil
}

// lookUpMeasurands is not repeated on a later connection, which may be in a response, and would show ours.
func (c *Charger) lookUpMeasurands(ctx context.Context, s *session) error {
	m := &c.measurands
	if m.own != nil || m.changed || m.unanswered == maxLookups {
		return nil
	}
	var answer struct{ ConfigurationKey []struct{ Key, Value string } }
	if err := s.ask(ctx, "GetConfiguration", object{"key": []string{measurandsKey}}, &answer); err != nil && !errors.Is(err, errRefused) {
		m.unanswered++
		return err
	}
	for _, setting := range answer.ConfigurationKey {
		if setting.Key == measurandsKey {
			m.own = &setting.Value
		}
	}
	return nil
}

// chooseMeasurands adds ours to those that the charger samples, and drops the current, and then its own, if it refuses.
// A last refusal is ignored, since it may send these values anyway.
func (c *Charger) chooseMeasurands(ctx context.Context, s *session) error {
	var found []string
	if own := c.measurands.own; own != nil {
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
			c.measurands.changed = true // a change whose answer is lost may be obeyed
			return err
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
	if m := c.measurands; m.changed && m.own != nil {
		ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
		defer cancel()
		_, _ = s.call(ctx, "ChangeConfiguration", object{"key": measurandsKey, "value": *m.own}) // the agent is stopping anyway
	}
}
