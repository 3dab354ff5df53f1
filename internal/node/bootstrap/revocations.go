package bootstrap

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/annals"
	"prearm/internal/core/fleet"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Revocation is a device's, as the audit log records it.
type Revocation struct {
	Device   checkin.DeviceID
	Name     string
	Disowned bool
	Time     time.Time
}

// An audit entry is text, and copies of old ones must stay readable, so this wording is fixed.
var revokedDevice = regexp.MustCompile(`^revoked (and disowned )?device "(.*)" \(([0-9a-f]{16})\)$`)

// RevocationsIn returns the revocations that an entry records.
func RevocationsIn(e api.AuditEntry) (all []Revocation) {
	for action := range strings.SplitSeq(e.Action, "; ") {
		var r Revocation
		parts := revokedDevice.FindStringSubmatch(action)
		if parts == nil || e.Actor != fleet.AuthorityActor || r.Device.UnmarshalText([]byte(parts[3])) != nil {
			return nil
		}
		r.Name, r.Disowned, r.Time = parts[2], parts[1] != "", e.Time
		all = append(all, r)
	}
	return all
}

// RepeatRevocations has the restored cluster begin without the devices and tokens that were revoked after the
// backup, by a copy of the audit log that names it. It returns those devices.
func (b *Backup) RepeatRevocations(audit []api.AuditEntry) ([]Revocation, error) {
	snapshot, err := snapshotOf(b.Contents, topology.Fleet)
	if err != nil {
		return nil, err
	}
	state, err := decodeFleet(snapshot)
	if err != nil {
		return nil, err
	}
	var later []Revocation
	for _, e := range audit {
		found := RevocationsIn(e)
		b.revocations = append(b.revocations, found...) // even earlier ones, since the log has them before the shards do
		switch {
		case e.Number <= state.LastAudit.Number:
		case found != nil:
			later = append(later, found...)
		case strings.HasPrefix(e.Action, "revoked all "):
			b.FleetConfig.Tokens = nil
		case strings.HasPrefix(e.Action, "revoked token "):
			b.FleetConfig.Tokens = slices.DeleteFunc(b.FleetConfig.Tokens, func(t fleet.Token) bool {
				return e.Action == fmt.Sprintf("revoked token %q", t.Name)
			})
		}
	}
	return later, nil
}

func readMoves(audit []api.AuditEntry) *annals.Reader {
	reader := new(annals.Reader)
	for _, e := range audit {
		if e.Actor == fleet.AuthorityActor || e.Actor == fleet.ClusterActor || annals.BeginsMove(e.Action) {
			reader.Read(unit.FromTime(e.Time), e.Action)
		}
	}
	return reader
}

// MovesIn returns the moves that an audit log records, oldest first.
func MovesIn(audit []api.AuditEntry) (moves []api.PastMove) {
	for _, m := range readMoves(audit).Moves() {
		move := api.PastMove{Devices: m.Devices, Region: m.Region, Time: m.At.Time(), Arrived: m.Dated}
		if m.Again != 0 {
			move.Again = m.Again.Time()
		}
		moves = append(moves, move)
	}
	return moves
}

// RecoveriesIn returns the times of an audit log's latest restores, and of the fleet group's accepted losses.
func RecoveriesIn(audit []api.AuditEntry) (times []time.Time) {
	for _, at := range readMoves(audit).Recoveries {
		times = append(times, at.Time())
	}
	return times[max(0, len(times)-api.MaxRecoveries):]
}
