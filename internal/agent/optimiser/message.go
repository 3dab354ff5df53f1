// Package optimiser takes a battery's schedule from the owner's own program. It has the message, the desk
// that keeps the newest, and the link to an MQTT broker. It knows nothing of plans or of the equipment.
package optimiser

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"prearm/battery"
	"prearm/internal/sys/textfile"
	"prearm/internal/sys/timetext"
	"prearm/protocol/unit"
)

// MaxBytes is the size of the longest message.
const MaxBytes = 512 << 10

// A Message is a schedule, or the end of one, as programs write it.
type Message struct {
	Issued  string `json:"issued,omitempty"`
	Expires string `json:"expires,omitempty"`
	Steps   []Step `json:"steps,omitempty"`
	Cancel  bool   `json:"cancel,omitempty"`
}

// A Step has either a draw, or Auto.
type Step struct {
	From string   `json:"from,omitempty"`
	Draw *float64 `json:"draw_w,omitempty"`
	Auto bool     `json:"auto,omitempty"`
}

const example = `{"expires": "2030-01-31T18:00:00+01:00", "steps": [{"from": "2030-01-31T17:00:00+01:00", "draw_w": -2000}]}`

// Decode reads a message. A key that it does not know may be a misspelt one, and is refused.
func Decode(text []byte) (m Message, err error) {
	if len(text) > MaxBytes {
		return m, fmt.Errorf("the schedule is over %d KiB: send fewer steps", MaxBytes>>10)
	}
	in := json.NewDecoder(textfile.NewReader(bytes.NewReader(text)))
	in.DisallowUnknownFields()
	if err = in.Decode(&m); err == nil {
		if _, more := in.Token(); !errors.Is(more, io.EOF) {
			err = errors.New("something follows it")
		}
	}
	if wrong, is := errors.AsType[*json.UnmarshalTypeError](err); is {
		err = fmt.Errorf("%s cannot be a JSON %s", strings.TrimSuffix("its "+wrong.Field, "s "), wrong.Value)
	} else if errors.Is(err, io.EOF) {
		err = errors.New("it is empty")
	}
	if err != nil {
		return m, fmt.Errorf("the schedule cannot be read (%s): write it as %s", strings.TrimPrefix(err.Error(), "json: "), example)
	}
	return m, nil
}

// An order is a message that has been understood. One that cancels has the zero schedule.
type order struct {
	issued unit.UTC
	battery.Schedule
}

// understand takes a time that is left out to be now.
func (m Message) understand(now unit.UTC) (o order, err error) {
	now -= now % 1000 // most programs give whole seconds, and their next message must not seem older
	if o.issued, err = moment("issued", m.Issued, now); err != nil {
		return o, err
	}
	switch {
	case m.Cancel && (m.Expires != "" || m.Steps != nil):
		return o, errors.New("the message has both cancel and a schedule: give one")
	case m.Cancel:
		return o, nil
	case m.Expires == "":
		return o, errors.New("the schedule has no expires: say when it ends, so that it cannot outlive its optimiser")
	}
	if o.Expires, err = moment("expires", m.Expires, now); err != nil {
		return o, err
	}
	o.Steps = make([]battery.Step, len(m.Steps))
	for i, s := range m.Steps {
		if i > 0 && s.From == "" {
			return o, fmt.Errorf("step %d has no from: only the first may leave it out, to begin at once", i+1)
		}
		if o.Steps[i], err = s.understand(min(now, o.issued)); err != nil {
			return o, fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	if len(m.Steps) > 1 && m.Steps[0].From == "" { // it lasts until the next, which may be due by the time that it arrives
		o.Steps[0].From = min(o.Steps[0].From, o.Steps[1].From.Add(-time.Second))
	}
	return o, nil
}

func (s Step) understand(now unit.UTC) (step battery.Step, err error) {
	switch step.Auto = s.Auto; {
	case (s.Draw != nil) == s.Auto:
		return step, errors.New("give either draw_w, which is positive to charge, or auto: true")
	case s.Auto:
	case math.Abs(*s.Draw) > float64(unit.Megawatt):
		return step, fmt.Errorf("draw_w %g is no home battery's: give watts", *s.Draw)
	default:
		step.Draw = unit.Watts(math.Round(*s.Draw))
	}
	step.From, err = moment("from", s.From, now)
	return step, err
}

// moment needs a time's offset, since a local time comes twice when the clocks go back.
func moment(key, text string, otherwise unit.UTC) (unit.UTC, error) {
	if text == "" {
		return otherwise, nil
	}
	t, err := timetext.Parse(text)
	if err != nil {
		return 0, fmt.Errorf("%s %.40q: give a date and a time with its offset, such as 2030-01-31T17:00:00+01:00", key, text)
	}
	return unit.FromTime(t), nil
}

// message is the inverse of understand.
func (o order) message() Message {
	m := Message{Issued: text(o.issued), Cancel: len(o.Steps) == 0}
	for _, s := range o.Steps {
		step := Step{From: text(s.From), Auto: s.Auto}
		if !s.Auto {
			step.Draw = new(float64(s.Draw))
		}
		m.Steps, m.Expires = append(m.Steps, step), text(o.Expires)
	}
	return m
}

func text(t unit.UTC) string { return t.Time().Format(time.RFC3339Nano) }
