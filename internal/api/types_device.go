package api

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/plan"
	"prearm/internal/unit"
)

// MaxEnrolment is the most devices that one request may enrol.
const MaxEnrolment = 10_000

// An Applicant is a device to be enrolled. Its name and region fix its id.
type Applicant struct {
	Name   string       `json:"name"`
	Region string       `json:"region"`
	Kind   checkin.Kind `json:"kind" enum:"battery,water_heater,ev_charger"`
	Rating unit.Watts   `json:"rating_w"`
}

// Applications is a request to enrol devices.
type Applications struct {
	Devices []Applicant `json:"devices"`
}

// An Enrolment answers Applications, in their order.
type Enrolment struct {
	Devices []Credential `json:"devices"`
}

// A Credential is all that a device is given at enrolment. It is secret.
type Credential struct {
	ID checkin.DeviceID `json:"id"`
	Applicant
	Generation checkin.Generation `json:"key_generation"`
	Up         Key                `json:"up_key"`
	Down       Key                `json:"down_key"`
	Fallback   Curve              `json:"fallback"`
	Envelope   Envelope           `json:"envelope"`
	Lease      Seconds            `json:"lease_s"`
	Sustain    Seconds            `json:"sustain_s"`
	Doors      []string           `json:"doors" doc:"UDP addresses of some nodes."`
	HTTPS      []string           `json:"https,omitempty" doc:"API addresses of the same nodes, for where UDP is blocked."`
}

// An Envelope is the most that any server can ask of a device, besides its rating.
type Envelope struct {
	Trigger  unit.Millihertz `json:"trigger_mhz" doc:"The highest frequency at which a response may start."`
	Fallback unit.Watts      `json:"fallback_w"`
	Lease    Seconds         `json:"lease_s"`
	Hold     Seconds         `json:"hold_s" doc:"The longest sustain time of a plan."`
	Silence  Seconds         `json:"silence_s" doc:"The longest that the device may be told to stay away."`
	Jump     plan.Version    `json:"version_jump" doc:"How far versions may rise at once."`
}

func envelopeOf(e plan.Envelope, fallback plan.Curve) Envelope {
	return Envelope{
		Trigger: e.Trigger, Fallback: fallback.Watts, Jump: e.Jump,
		Lease: InSeconds(e.Lease), Hold: InSeconds(e.Hold), Silence: InSeconds(e.Silence),
	}
}

// Plan returns the envelope as a device holds it.
func (e Envelope) Plan() plan.Envelope {
	return plan.Envelope{
		Trigger: e.Trigger, Fallback: e.Fallback, Jump: e.Jump,
		Lease: e.Lease.Duration(), Hold: e.Hold.Duration(), Silence: e.Silence.Duration(),
	}
}

// Keys returns the device's keys.
func (c *Credential) Keys() checkin.Keys {
	return checkin.Keys{Generation: c.Generation, Up: c.Up, Down: c.Down}
}

// A Key is 32 bytes, written in hex.
type Key [32]byte

// MarshalText writes the key in hex.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return errors.New("a key is 64 hex digits")
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// A Curve is the power owed at each frequency.
type Curve struct {
	Watts unit.Watts `json:"w"`
	Shape string     `json:"shape" enum:"step,line"`
	Level plan.Level `json:"level" doc:"Where a step rises, in tens of millihertz below 49.8 Hz."`
}

func curveOf(c plan.Curve) Curve {
	if c.Shape == plan.Line {
		return Curve{Watts: c.Watts, Shape: "line"}
	}
	return Curve{Watts: c.Watts, Shape: "step", Level: c.Level}
}

// Plan returns the curve as a device holds it.
func (c Curve) Plan() plan.Curve {
	if c.Shape == "line" {
		return plan.Curve{Shape: plan.Line}.WithWatts(c.Watts)
	}
	return plan.Curve{Level: c.Level}.WithWatts(c.Watts)
}

// A Device is what the cluster knows of one device.
type Device struct {
	ID checkin.DeviceID `json:"id"`
	Applicant
	State      string             `json:"state" enum:"new,armed,standby,responding,fallback,suspended,revoked" doc:"A device on standby holds a plan with no share."`
	Fallback   Curve              `json:"fallback"`
	Enrolled   time.Time          `json:"enrolled"`
	Revoked    time.Time          `json:"revoked,omitzero"`
	Heard      time.Time          `json:"heard,omitzero"`
	Generation checkin.Generation `json:"key_generation"`

	Offer     unit.Watts           `json:"offer_w"`
	Held      *Plan                `json:"held,omitempty" doc:"The plan that it last acknowledged."`
	Sent      *Plan                `json:"sent,omitempty" doc:"The plan that it was last granted."`
	LeaseLeft Seconds              `json:"lease_left_s" doc:"How much longer the held plan is surely valid."`
	Armed     unit.Watts           `json:"armed_w"`
	Ceiling   unit.Watts           `json:"ceiling_w"`
	Saved     checkin.ReportNumber `json:"reports_saved"`

	Breaches []string `json:"breaches,omitempty" doc:"The bounds that it has broken in the last hour: never_granted, false_response, over_rating, over_time, over_quota or over_count."`
}

// A Plan is a leased curve.
type Plan struct {
	Version plan.Version `json:"version"`
	Curve   Curve        `json:"curve"`
	Lease   Seconds      `json:"lease_s"`
	Sustain Seconds      `json:"sustain_s"`
}

// A DevicePage is part of the roster.
type DevicePage struct {
	Devices []Device `json:"devices"`
	Next    string   `json:"next,omitempty" doc:"Pass as after for the next page."`
}

// An Activation is one saved report.
type Activation struct {
	Device   checkin.DeviceID     `json:"device"`
	Number   checkin.ReportNumber `json:"number"`
	Event    uint64               `json:"event,omitempty" doc:"The event that it belongs to, if any."`
	Stray    string               `json:"stray,omitempty" enum:"several_events,no_event,late" doc:"Why it is in no statement: several events fit it, or none. A late one came after its statement was closed."`
	Version  plan.Version         `json:"plan_version" doc:"Zero for the fallback."`
	Curve    Curve                `json:"curve"`
	Crossing time.Time            `json:"crossing,omitzero"`
	Baseline unit.Watts           `json:"baseline_w"`
	ToFull   Seconds              `json:"to_full_s"`
	Duration Seconds              `json:"duration_s"`
	Energy   unit.Joules          `json:"energy_j"`
}

const deviceLocation = "body.devices[%d]"

// DeviceFault says what is wrong with the i-th of some Applications.
func DeviceFault(i int, message string) Fault {
	return Fault{Location: fmt.Sprintf(deviceLocation, i), Message: message}
}

// Device returns the i of a DeviceFault.
func (f Fault) Device() (i int, ok bool) {
	_, err := fmt.Sscanf(f.Location, deviceLocation, &i)
	return i, err == nil
}
