package modbus

import (
	"cmp"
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
	// Sooner than that, one that has held the line in vain leaves it to the others for firstYield, which is enough for a command,
	// and after each further try for laterYield.
	firstYield, laterYield = 200 * time.Millisecond, 600 * time.Millisecond
	// answerMargin is how much slower than any before it an answer may be, and yet be waited for.
	answerMargin = 20 * time.Millisecond
	// mostOwed answers would take longer than they are waited for.
	mostOwed = 100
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
	// heard has when each unit last answered, and yields until when it leaves the line to the others.
	heard, yields map[uint8]time.Time
	// owed counts the answers that each unit may yet give over RTU, where an answer names its unit and not its request.
	// slowest is the longest that one has taken in step.
	owed    map[uint8]int
	slowest time.Duration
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
			l.line = &line{name: name, client: client, silences: map[uint8]silence{}, heard: map[uint8]time.Time{}, yields: map[uint8]time.Time{}, owed: map[uint8]int{}}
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
	dead := quiet.to.Sub(quiet.from) >= deadAfter && time.Since(quiet.to) < deadRetry && l.answered.After(quiet.to)
	if dead || time.Now().Before(l.yields[unit]) && l.servesAnother(unit) {
		return errDead
	}
	owed := l.owed[unit]
	err := l.ask(unit, request)
	if owed == 0 || !l.open { // only a whole answer leaves an RTU line open
		return err
	}
	// That may have been an earlier request's answer. Let the rest come, throw them away with the connection, and ask again.
	time.Sleep(min(time.Duration(owed)*2*cmp.Or(l.slowest, timeout)+answerMargin, timeout))
	delete(l.owed, unit)
	if err := l.hangUp(); err != nil {
		return err
	}
	return l.ask(unit, request)
}

// servesAnother reports whether any other unit has answered lately.
func (l *line) servesAnother(unit uint8) bool {
	for other, at := range l.heard {
		if other != unit && time.Since(at) < lineSilence {
			return true
		}
	}
	return false
}

// ask makes one request.
func (l *line) ask(unit uint8, request func(*modbus.ModbusClient) error) error {
	first := !l.open
	if first {
		if err := l.client.Open(); err != nil {
			return err
		}
		l.open, l.waking = true, time.Now().Add(wakeTimeout)
	}
	_ = l.client.SetUnitId(unit) // it cannot fail
	began := time.Now()
	err := request(l.client)
	took := time.Since(began)
	othersAnswer := l.sound && l.answeredBy != unit
	if l.sound = err == nil || Declined(err); l.sound {
		l.waking, l.prompt, l.answered, l.answeredBy = time.Time{}, l.prompt || first, time.Now(), unit
		delete(l.silences, unit)
		delete(l.yields, unit)
		l.heard[unit] = l.answered
		if l.owed[unit] == 0 {
			l.slowest = max(l.slowest, took)
		}
		return err
	}
	unanswered := errors.Is(err, modbus.ErrRequestTimedOut)
	if unanswered || errors.Is(err, modbus.ErrGWTargetFailedToRespond) {
		l.noteSilence(unit, othersAnswer, took)
	}
	if strings.HasPrefix(l.name, "rtu") && !refused(err) {
		l.owed[unit] = min(l.owed[unit]+1, mostOwed)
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
func (l *line) noteSilence(unit uint8, othersAnswer bool, took time.Duration) {
	quiet, was := l.silences[unit]
	switch quiet.to = time.Now(); {
	case !othersAnswer && time.Since(l.answered) > lineSilence:
		delete(l.silences, unit)
		return
	case !was:
		quiet.from = quiet.to
	}
	if l.silences[unit] = quiet; took > timeout/2 {
		if l.yields[unit] = quiet.to.Add(firstYield); was {
			l.yields[unit] = quiet.to.Add(laterYield)
		}
	}
}
