package history

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Responds records that the device read the crossing of its curve's own
// threshold, and so started a response.
func (l *Lane) Responds(at Time, i int) { l.write(Responds, at, i) }

// Stops records that the activation's response has ended for good, before the
// release: the device has handed its equipment back, and may not ask for more.
func (l *Lane) Stops(at Time, i int) { l.write(Stops, at, i) }

// Released records that the device read the release of its response's own product, in an activation that goes on.
func (l *Lane) Released(at Time, i int) { l.Extra(at, i, 0, 0) }

// Said records how long ago a reply with a new "saved" reached the host's socket, by when it had
// surely left the cluster. It comes straight before that reply's Got.
func (l *Lane) Said(at Time, i int, ago time.Duration) { l.write(Said, at, i, int64(ago)) }

// Filed records the number of the latest activation's report, when the device
// first hands it to its disk, whether finished or as a checkpoint, and again if
// the number changes.
func (l *Lane) Filed(at Time, i int, number checkin.ReportNumber) {
	l.write(Filed, at, i, int64(number))
}

// An Envelope is what a device's credential allows a server to ask of it.
type Envelope struct {
	Trigger              unit.Millihertz
	Fallback             unit.Watts
	Lease, Hold, Silence time.Duration
	Jump                 uint64
}

func (e *Envelope) unpack(f *varints) {
	e.Trigger = unit.Millihertz(f.next())
	e.Fallback = unit.Watts(f.next())
	for _, limit := range []*time.Duration{&e.Lease, &e.Hold, &e.Silence} {
		*limit = time.Duration(f.next()) * time.Millisecond
	}
	e.Jump = f.uint()
}
