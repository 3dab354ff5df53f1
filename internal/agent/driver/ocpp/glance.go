package ocpp

import (
	"context"
	"fmt"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// Some chargers write each sample to flash. So at rest one is asked for seldom, unless the charger has had news.
const (
	// chargingSampleLife is how long the sample of a steady draw stands, and idleSampleLife that of a charger whose
	// status says that it is not charging.
	chargingSampleLife = 10 * time.Second
	idleSampleLife     = 5 * time.Minute
	// A draw is steady once settleTime has brought no change of status, command or move of over steadyWithin.
	settleTime              = 10 * time.Second
	steadyWithin unit.Watts = 200
)

// A lastRead is what the last good Read found, and on which connection.
type lastRead struct {
	driver.State
	session *session
	// moved is when the draw last moved, and expires when a new sample is due in any case.
	moved, expires time.Time
}

func (l *lastRead) note(s *session, state driver.State, status string) {
	if s != l.session || state.Held || max(state.Draw-l.Draw, l.Draw-state.Draw) > steadyWithin {
		l.moved = time.Now()
	}
	life := chargingSampleLife
	if state.Draw < pausedBelow && status != "" && status != "Charging" {
		life = idleSampleLife
	}
	l.State, l.session, l.expires = state, s, time.Now().Add(life)
}

// Glance is Read for a time when no response is near. While the last sample stands, it only checks that the charger is there.
func (c *Charger) Glance(ctx context.Context) (driver.State, error) {
	s := c.current.Load()
	steady := time.Since(c.last.moved) > settleTime && c.read.Sub(c.connector.lastNews()) > settleTime && c.read.After(c.letGo)
	if s == nil || s != c.last.session || s.ignoresPings || !steady || time.Now().After(c.last.expires) {
		return c.Read(ctx)
	}
	if err := s.socket.Ping(ctx); err != nil {
		c.last, s.ignoresPings = lastRead{}, !s.answersPings
		return driver.State{}, fmt.Errorf("charger: %w", err)
	}
	s.answersPings, c.last.Note = true, c.cards.note()
	return c.last.State, nil
}
