package api

import "time"

// An Alarm is a warning with its life: when it began and ended, and who has acknowledged it.
type Alarm struct {
	ID uint64 `json:"id,omitempty" doc:"Absent until the fleet group has recorded it, which takes a few seconds and a quorum."`
	Warning
	Alert          string    `json:"alert" doc:"The Prometheus rule that fires if it lasts, and is worse than a notice."`
	Began          time.Time `json:"began"`
	Ended          time.Time `json:"ended,omitzero"`
	AcknowledgedBy string    `json:"acknowledged_by,omitempty" doc:"Cleared if the alarm gets worse."`
	Acknowledged   time.Time `json:"acknowledged,omitzero"`
}
