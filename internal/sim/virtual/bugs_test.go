package virtual

import (
	"context"
	"fmt"
	"log/slog"

	"prearm/internal/topology"
)

// A bug runs as part of applying each entry, and returns what the state machine is to get.
type bug func(group topology.GroupID, entry []byte) []byte

func (m *machine) intercept(group topology.GroupID, entry []byte) []byte {
	if planted := m.bug.Load(); planted != nil {
		return (*planted)(group, entry)
	}
	return entry
}

// An alarm reads the nodes' logs, and fails any run in which a seat halts or
// differs from the others. So every test here is also one of determinism.
type alarm struct{ *cluster }

func (alarm) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelError }
func (a alarm) WithAttrs([]slog.Attr) slog.Handler             { return a }
func (a alarm) WithGroup(string) slog.Handler                  { return a }

func (a alarm) Handle(_ context.Context, r slog.Record) error {
	attrs := map[string]slog.Value{}
	for attr := range r.Attrs {
		attrs[attr.Key] = attr.Value
	}
	_, ofAnEntry := attrs["index"]
	_, ofAPanic := attrs["panic"]
	if (ofAnEntry || ofAPanic) && !a.bugged.Load() {
		a.mishap(fmt.Errorf("%s: %v", r.Message, attrs))
	}
	return nil
}
