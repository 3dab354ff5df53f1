package modbus

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/simonvetter/modbus"
)

const (
	// wakeTimeout is how long some servers ignore or refuse the requests on a new connection.
	wakeTimeout = 10 * time.Second
	// A unit that has been silent for deadAfter, which outlasts any command, is asked only once in deadRetry while
	// another on its line answers. Each try holds the others up.
	deadAfter = 12 * time.Second
	deadRetry = 30 * time.Second
	// lineSilence is how long a line in use can go without an answer, unless all of its units are silent.
	lineSilence = 2 * time.Second
)

var errDead = errors.New("it has stopped answering, though others on its line have not")

// lines are those in use, by [Address.Line]. They are the process's, as its serial ports are: many an inverter
// takes one connection, and two requests at once on a serial line are both lost.
var lines = struct {
	sync.Mutex
	open map[string]*line
}{open: map[string]*line{}}

// A line is a connection or a serial port. It connects when it is first used, and again once it may be out of step.
type line struct {
	name  string
	users int // under the lock of lines

	mu     sync.Mutex
	client *modbus.ModbusClient
	open   bool
	// waking is until when the server may yet begin to answer on this connection. prompt says that it has needed no such time.
	waking time.Time
	prompt bool
	// answered is when a request was last served, and by which unit. sound says that this was the last request.
	answered   time.Time
	answeredBy uint8
	sound      bool
	silences   map[uint8]silence
}

// A silence is the first and the last of a unit's unanswered requests.
type silence struct{ from, to time.Time }

func (l *Link) join() *line {
	lines.Lock()
	defer lines.Unlock()
	if l.line == nil {
		name := Address{URL: l.url}.Line()
		if l.line = lines.open[name]; l.line == nil {
			client, _ := modbus.NewClient(new(l.config)) // NewLink has checked it
			l.line = &line{name: name, client: client, silences: map[uint8]silence{}}
			lines.open[name] = l.line
		}
		l.line.users++
	}
	return l.line
}

// Close hangs up, unless another link uses the line.
func (l *Link) Close() error {
	line := l.leave()
	if line == nil {
		return nil
	}
	line.mu.Lock()
	defer line.mu.Unlock()
	return line.hangUp()
}

// leave returns the line if this was its last user.
func (l *Link) leave() *line {
	lines.Lock()
	defer lines.Unlock()
	line := l.line
	if l.line = nil; line == nil {
		return nil
	}
	if line.users--; line.users > 0 {
		return nil
	}
	delete(lines.open, line.name)
	return line
}

func (l *line) hangUp() error {
	if !l.open {
		return nil
	}
	l.open = false
	return l.client.Close()
}

func (l *line) use(unit uint8, request func(*modbus.ModbusClient) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	quiet := l.silences[unit]
	if quiet.to.Sub(quiet.from) >= deadAfter && time.Since(quiet.to) < deadRetry && l.answered.After(quiet.to) {
		return errDead
	}
	first := !l.open
	if first {
		if err := l.client.Open(); err != nil {
			return err
		}
		l.open, l.waking = true, time.Now().Add(wakeTimeout)
	}
	_ = l.client.SetUnitId(unit) // it cannot fail
	err := request(l.client)
	othersAnswer := l.sound && l.answeredBy != unit
	if l.sound = err == nil || Declined(err); l.sound {
		l.waking, l.prompt, l.answered, l.answeredBy = time.Time{}, l.prompt || first, time.Now(), unit
		delete(l.silences, unit)
		return err
	}
	unanswered := errors.Is(err, modbus.ErrRequestTimedOut)
	if unanswered || errors.Is(err, modbus.ErrGWTargetFailedToRespond) {
		l.noteSilence(unit, othersAnswer)
	}
	switch waking := time.Now().Before(l.waking); {
	case refused(err) && (waking || time.Since(l.answered) < wakeTimeout): // that is a whole answer
	case unanswered && strings.HasPrefix(l.name, "tcp") && (othersAnswer || waking && !l.prompt): // a late answer names its request
	default:
		// A late answer must not be taken for the next request's.
		return errors.Join(err, l.hangUp())
	}
	return err
}

// noteSilence counts a unit's silence only while another answers, so that an outage of the whole line delays no recovery.
func (l *line) noteSilence(unit uint8, othersAnswer bool) {
	quiet, was := l.silences[unit]
	switch quiet.to = time.Now(); {
	case !othersAnswer && time.Since(l.answered) > lineSilence:
		delete(l.silences, unit)
		return
	case !was:
		quiet.from = quiet.to
	}
	l.silences[unit] = quiet
}
