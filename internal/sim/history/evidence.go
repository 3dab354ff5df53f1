package history

import (
	"time"

	"prearm/internal/checkin"
)

// Responds records that the device read the crossing of its curve's own
// threshold, and so started the one response of this activation.
func (l *Lane) Responds(at Time, i int) { l.write(Responds, at, i) }

// Said records, straight before Got, that a reply with a new "saved" had already
// left the cluster the given time ago, when it reached the host's socket.
func (l *Lane) Said(at Time, i int, ago time.Duration) { l.write(Said, at, i, int64(ago)) }

// Filed records the number of the latest activation's report, when the device
// first hands it to its disk, whether finished or as a checkpoint.
func (l *Lane) Filed(at Time, i int, number checkin.ReportNumber) {
	l.write(Filed, at, i, int64(number))
}
