package device

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// TestTranscripts plays the stories in testdata; -rewrite refreshes them. Each
// line of a "play" block is one of:
//
//	boot                         start, or lose power and start again
//	read HZ TIME                 twenty readings a second; 0 Hz is none at all
//	equipment KEY=WATTS...       draw, least, lasting; "off" is OffLimits; and running-out
//	disk dead|well
//	reply KEY[=VALUE]...         to the newest request, unless seq says otherwise
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{rig: newRig(1)}
		s.sent, s.served = s.describeSend, s.describeChanges
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			for line := range strings.Lines(d.Input) {
				s.play(t, strings.Fields(line))
			}
			return s.out.String()
		})
	})
}

type story struct {
	*rig
	out     strings.Builder
	gateway int
	was     struct {
		activated, rearming bool
		setpoint            unit.Watts
		version             plan.Version
	}
}

// epoch is the cluster's time when a story begins.
var epoch = unit.FromTime(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC))

func (s *story) play(t *testing.T, words []string) {
	switch words[0] {
	case "boot":
		s.was.activated, s.was.rearming, s.was.setpoint = false, false, 0
		s.boot()
	case "read":
		hz, err := strconv.ParseFloat(words[1], 64)
		must(err)
		s.run(duration(words[2]), unit.FromHz(hz))
	case "equipment":
		a := parseArgs(words[1:])
		for key, field := range map[string]*unit.Watts{"draw": &s.natural.Draw, "least": &s.natural.Least, "lasting": &s.natural.Lasting} {
			*field = unit.Watts(a.number(key, int(*field)))
			if a[key] == "off" {
				*field = OffLimits
			}
		}
		s.natural.RunningOut = a.has("running-out")
		s.observe()
	case "disk":
		s.diskDead = words[1] == "dead"
		s.serve()
	case "reply":
		if !s.Receive(s.now, s.gateway, s.reply(parseArgs(words[1:]))) {
			s.say("reply ignored")
		}
		s.serve()
	case "prefer":
		s.Prefer(parseArgs(words[1:]).number("gateway", 0))
	default:
		t.Fatalf("unknown command %q", words[0])
	}
}

func (s *story) reply(a args) *checkin.Reply {
	reply := &checkin.Reply{
		Number:   checkin.NewNumber(uint32(s.request.Number>>32), uint32(a.number("seq", int(uint32(s.request.Number))))),
		Confirm:  a.has("confirm"),
		Recorded: plan.Version(a.number("recorded", int(s.request.Version))),
		Saved:    checkin.ReportNumber(a.number("saved", 0)),
		Time:     epoch.Add(time.Duration(s.now)),
		Next:     a.duration("next", time.Minute),
		Resend:   a.duration("resend", 0),
		Plan: plan.Plan{
			Version: plan.Version(a.number("version", 0)),
			Curve:   plan.Curve{Watts: unit.Watts(a.number("watts", 0)), Level: plan.Level(a.number("level", 0))},
			Lease:   a.duration("lease", 2*time.Minute),
			Sustain: a.duration("sustain", 15*time.Minute),
		},
	}
	if a.has("line") {
		reply.Plan.Curve.Shape = plan.Line
	}
	return reply
}

func (s *story) say(format string, args ...any) {
	fmt.Fprintf(&s.out, "%7.2f %s\n", time.Duration(s.now).Seconds(), fmt.Sprintf(format, args...))
}

func (s *story) describeChanges() {
	was := &s.was
	if p, expires := s.Plan(); p.Version > was.version {
		s.say("holds v%d, %v, until %.2f", p.Version, p.Curve, time.Duration(expires).Seconds())
	}
	switch version, _ := s.Answer(); {
	case s.Activated() && !was.activated:
		s.say("activated on %s", nameOf(version))
	case !s.Activated() && was.activated:
		s.say("released")
	}
	if w := s.Setpoint(); w != was.setpoint {
		s.say("delivers %d W", w)
	}
	if was.rearming && !s.Rearming() {
		s.say("re-armed")
	}
	was.activated, was.rearming, was.setpoint = s.Activated(), s.Rearming(), s.Setpoint()
	was.version = s.plan.Version
}

func (s *story) describeSend(send Send, gateway int) {
	s.gateway = gateway
	if send == SendAgain {
		s.say("-> gateway %d: again", gateway)
		return
	}
	q := &s.request
	text := fmt.Sprintf("#%d.%d offer=%d v%d", q.Number>>32, uint32(q.Number), q.Offer, q.Version)
	for _, part := range []struct {
		when bool
		text string
	}{
		{q.Left > 0, fmt.Sprintf("(%d W, %v left)", q.Curve.Watts, q.Left)},
		{q.Holding.Watts > 0, fmt.Sprintf("holding=%d", q.Holding.Watts)},
		{q.AckOnly, "ack-only"},
		{q.Frozen, "frozen"},
		{q.Unanswered, "unanswered"},
		{q.Calm > 0, fmt.Sprintf("calm=%v,%v", q.Calm, q.HeldFor)},
	} {
		if part.when {
			text += " " + part.text
		}
	}
	s.say("-> gateway %d: %s", gateway, text)
	for _, r := range q.Reports {
		crossing := "undated"
		if r.Crossing != 0 {
			crossing = fmt.Sprintf("at %.2f", r.Crossing.Sub(epoch).Seconds())
		}
		fmt.Fprintf(&s.out, "%11sreport %d on %s, %s for %v: baseline %d W, full in %v, %v J %v\n",
			"", r.Number, nameOf(r.Version), crossing, r.Duration, r.Baseline, r.ToFull, r.Energy, r.Power)
	}
}

func nameOf(version plan.Version) string {
	if version == 0 {
		return "the fallback"
	}
	return fmt.Sprintf("v%d", version)
}

type args map[string]string

func parseArgs(words []string) args {
	a := args{}
	for _, word := range words {
		key, value, _ := strings.Cut(word, "=")
		a[key] = value
	}
	return a
}

func (a args) has(key string) bool {
	_, ok := a[key]
	return ok
}

func (a args) number(key string, otherwise int) int {
	if n, err := strconv.Atoi(a[key]); err == nil {
		return n
	}
	return otherwise
}

func (a args) duration(key string, otherwise time.Duration) time.Duration {
	if !a.has(key) {
		return otherwise
	}
	return duration(a[key])
}

func duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	must(err)
	return d
}
