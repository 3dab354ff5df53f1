package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// A dip comes between the backup and the restore. The cluster cannot know whether a device that it enrols afterwards
// had been enrolled by then. It does know that of a dip before the backup, and of one after the enrolment.
func TestMembershipIsUnknownOnlyInTheForgottenTime(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	enrol := func(o *operator) error {
		_, err := o.client.Enroll(o.ctx, []api.Applicant{{Name: "late", Region: "north", Rating: 3000, PublicKey: checkin.PublicKey{9}}}, nil)
		return err
	}
	count := func(o *operator) error {
		events, err := o.client.Events(o.ctx)
		if err != nil || len(events) != 3 {
			return fmt.Errorf("there are %d events: %w", len(events), err)
		}
		for i, want := range []struct{ records, unknown int }{{60, 0}, {60, 1}, {61, 0}} {
			s, err := o.client.Settle(o.ctx, events[i].ID)
			if err != nil {
				return err
			}
			var file strings.Builder
			if err := o.client.Export(o.ctx, events[i].ID, s.Revision, client.RecordsCSV, &file); err != nil {
				return err
			}
			rows := strings.Count(file.String(), "membership_unknown")
			if s.Records != want.records || s.MembershipUnknown != want.unknown || rows != want.unknown {
				return fmt.Errorf("dip %d has %+v, and %d rows say that membership is unknown; want %+v", i+1, s.Totals, rows, want)
			}
		}
		halfHours, err := o.client.Availability(o.ctx, o.zero, o.zero)
		if err == nil && halfHours[0].Revision < 70 {
			err = fmt.Errorf("a forgotten revision may have had the number of %+v", halfHours[0])
		}
		return err
	}
	s := parsed(t, `{name: forgotten-membership, seed: 1, duration: 130s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}],
  frequency: {points: [[0s, 50], [8s, 50], [8.5s, 49.6], [11s, 49.6], [11.5s, 50], [50s, 50], [50.5s, 49.6], [53s, 49.6], [53.5s, 50],
    [100s, 50], [100.5s, 49.6], [103s, 49.6], [103.5s, 50]]}}`)
	play(t, s, powerLoss, at(30*time.Second), backUp, at(40*time.Second), on(destroy, allFive...),
		at(70*time.Second), restore, on(start, allFive...), at(85*time.Second), enrol, at(125*time.Second), count,
		excuse("the device that is enrolled late is no simulated home", "settlement"))
}
