package ocpp

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// The statuses in which a connector has no session, and those in which it cannot charge.
var (
	vacant     = []string{"Available", "Preparing", "Reserved", "Finishing"}
	outOfOrder = []string{"Faulted", "Unavailable"}
)

// windDown is how long a charger that has failed may still show power: the car must stop, and the meter measure again.
const windDown = 2 * time.Second

// A connector is what the charger has said of its connector, in the order in which it said it.
type connector struct {
	mu     sync.Mutex
	status string
	since  time.Time // of that status
	news   time.Time // when a status last changed, or a session began or ended
	// chargerDown says that the charger as a whole is out of order, and the connector has not been seen to work since.
	chargerDown bool
	downSince   time.Time
	// issued is the id that we gave the session, and named the one that its samples have. Either is zero if it is
	// not known. A sample need not name its session, so one that names none says nothing.
	issued, named int
	stopped       bool
	firstEnergy   *unit.Joules // the meter when we first saw this session
	lastEnergy    unit.Joules
}

func (c *connector) start(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.issued, c.named, c.stopped, c.firstEnergy = id, 0, false, nil
	c.news = time.Now()
	if slices.Contains(vacant, c.status) {
		c.status = ""
	}
}

// stop takes the end of any connector's session.
func (c *connector) stop(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if id != 0 && (id == c.issued || id == c.named) {
		c.stopped, c.firstEnergy, c.news = true, nil, time.Now()
	}
}

func (c *connector) notify(status string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if status != c.status {
		// A charger may keep its session while the car is away, and say only this. One that is waking says it briefly.
		if c.status == "SuspendedEV" && time.Since(c.since) > driver.ResumeTimeout {
			c.firstEnergy = nil
		}
		c.status, c.since, c.news = status, time.Now(), time.Now()
	}
	if status == "Charging" && c.stopped { // a session that we have not been told of
		c.issued, c.named, c.stopped, c.firstEnergy = 0, 0, false, nil
	}
}

// suspendedByCar returns when the car stopped taking power, or zero if that is not the status.
func (c *connector) suspendedByCar() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.status != "SuspendedEV" {
		return time.Time{}
	}
	return c.since
}

// notifyCharger takes the status of the whole charger, which OCPP calls connector 0. A charger that is
// Unavailable lets a running session go on, so only a fault counts.
func (c *connector) notifyCharger(status string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.chargerDown {
		c.downSince = time.Now()
	}
	c.chargerDown, c.news = status == "Faulted", time.Now()
}

func (c *connector) lastNews() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.news
}

func (c *connector) hasStatus() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status != ""
}

func (c *connector) isVacant() bool { return c.stopped || slices.Contains(vacant, c.status) }

// complete adds to a sample what the earlier messages say, and reports whether it tells the car's power.
func (c *connector) complete(s *sample) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.power == nil && !s.at.IsZero() && (c.status == "SuspendedEVSE" || c.isVacant()) {
		s.power = new(unit.Watts) // a charger that has paused the car, or has none, need not send its power
	}
	if s.power == nil {
		return false
	}
	if s.transaction != 0 && s.transaction != c.named {
		if c.named != 0 || c.stopped && s.transaction != c.issued {
			c.issued, c.stopped, c.firstEnergy = 0, false, nil
		}
		c.named = s.transaction
	}
	if !c.stopped {
		s.transaction = cmp.Or(c.named, c.issued)
	}
	// A meter that is not ready may say 0. Counted from that, the car would have taken all that the charger ever gave.
	if s.energy != nil && *s.energy > 0 {
		if c.firstEnergy == nil {
			c.firstEnergy = s.energy
		}
		c.lastEnergy = *s.energy
	}
	if c.firstEnergy != nil {
		s.charged = max(c.lastEnergy-*c.firstEnergy, 0)
	}
	s.status = c.status
	c.chargerDown = c.chargerDown && (*s.power <= chargingAbove || time.Since(c.downSince) < windDown)
	s.vacant = c.isVacant()
	s.unused = s.vacant || c.chargerDown || slices.Contains(outOfOrder, c.status)
	return true
}
