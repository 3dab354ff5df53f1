package check

import "fmt"

// Unrecovered lists the ways in which the fleet had not recovered when the run ended. They break no
// promise, but a run whose faults were undone in good time should have none.
func (s *Summary) Unrecovered() (lacks []string) {
	note := func(count int, what string) {
		if count > 0 {
			lacks = append(lacks, fmt.Sprintf("%d %s", count, what))
		}
	}
	for _, storm := range s.Storms {
		note(storm.Unfinished, fmt.Sprintf("devices never re-armed after %.1f s", storm.AtS))
	}
	note(s.UnleasedAtEnd, "devices hold no valid plan")
	note(s.UnsavedAtEnd, "devices hold an unsaved report")
	for _, r := range s.Regions {
		if least := min(r.ReportedEnd, r.DeliverableEnd); r.MW > 0 && least+r.DeviceRating+r.LiarsRating < 0.97 {
			lacks = append(lacks, fmt.Sprintf("%s is at %.1f%% of its share", r.Name, 100*least))
		}
	}
	return lacks
}
