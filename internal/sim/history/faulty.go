package history

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Sensor describes how a faulty sensor reads.
type Sensor struct {
	// Stuck says that it reads exactly Millihertz. Otherwise that is its bias.
	Stuck      bool
	Millihertz unit.Millihertz
}

// Read returns what the sensor reads where a sound one would read the given value.
func (s Sensor) Read(sound unit.Millihertz) unit.Millihertz {
	if s.Stuck {
		return s.Millihertz
	}
	return sound + s.Millihertz
}

// A Claim is the part of a liar's request for which a Record has no other field.
type Claim struct {
	AckOnly, Frozen, Quiet, Unanswered bool
	Holding                            Curve
	Bytes                              int32 // of the request's body
}

// Lies records, straight after Device, that device i forges its requests.
func (l *Lane) Lies(at Time, i, strategy int) { l.write(Lies, at, i, int64(strategy)) }

// Claimed records, after Sent, the rest of a liar's request, whose body has the given size.
func (l *Lane) Claimed(at Time, i int, r *checkin.Request, bytes int) {
	flags := flag(r.AckOnly) | flag(r.Frozen)<<1 | flag(r.Calm >= plan.QuietAfter)<<2 | flag(r.Unanswered)<<3
	l.write(Claimed, at, i, flags, int64(r.Offer), packCurve(r.Curve), r.Left.Microseconds(), packCurve(r.Holding), int64(bytes))
}

func (r *Record) unpackClaim(f *varints) {
	flags := f.next()
	r.Claim = Claim{AckOnly: flags&1 != 0, Frozen: flags&2 != 0, Quiet: flags&4 != 0, Unanswered: flags&8 != 0}
	r.Watts = int32(f.next())
	r.Curve = unpackCurve(f.next())
	r.Lease = time.Duration(f.next()) * time.Microsecond
	r.Claim.Holding = unpackCurve(f.next())
	r.Claim.Bytes = int32(f.next())
}

// Misreads records that the device's sensor is faulty from now on, across reboots.
func (l *Lane) Misreads(at Time, i int, s Sensor) {
	l.write(Misreads, at, i, flag(s.Stuck), int64(s.Millihertz))
}

// RolledBack records that the disk of a device without power has become what it
// was at diskAt, when it held the given newest version and report.
func (l *Lane) RolledBack(at Time, i int, diskAt Time, version plan.Version, report checkin.ReportNumber) {
	l.write(RolledBack, at, i, int64(diskAt), int64(version), int64(report))
}

// CutOff records that a cut of only some of the region's homes strikes this one. cutAt, which names the
// cut, is when it begins, counted from time zero.
func (l *Lane) CutOff(at Time, i int, cutAt time.Duration) { l.write(CutOff, at, i, int64(cutAt)) }
