package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Life is all that was recorded of one device.
type Life struct {
	ID       uint64
	Region   int
	Switched bool // a water heater or a charger, and not a battery
	Charger  bool
	Rating   unit.Watts
	Fallback Curve
	Envelope Envelope
	DriftPPM int
	Chatty   bool
	Slow     bool
	// Liar says that its requests are forged. Its records of them are claims, not facts.
	Liar bool

	From, Until Time // it was watched between these
	Records     []Record
	Continuous  []ContinuousRecord
}

// maxLaneDevices keeps a damaged file from making the reader allocate without bound.
const maxLaneDevices = 1 << 22

// ReadLane calls visit with the life of each device in a lane. Records is only
// valid during the call. A lane is held packed, in about twice its file's size.
func ReadLane(folder Folder, host, lane int, visit func(*Life)) error {
	name := laneName(host, lane)
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	packed, until, err := sortByDevice(bufio.NewReaderSize(file, 64<<10))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	var life Life
	for i, device := range packed {
		if len(device.records) == 0 || Kind(device.records[0]) != Introduced {
			return fmt.Errorf("%s: device %d was not introduced first", name, i)
		}
		life = Life{Until: until, Records: life.Records[:0], Continuous: life.Continuous[:0]}
		life.unpack(device.records)
		visit(&life)
	}
	return nil
}

// A packedLife is one device's records, each a kind, the time since its last
// record, and the fields.
type packedLife struct {
	records []byte
	last    Time
}

func sortByDevice(in *bufio.Reader) (lives []packedLife, at Time, err error) {
	if magic, _ := in.Peek(len(laneMagic)); string(magic) != laneMagic {
		return nil, 0, errors.New("not a lane of this version")
	}
	_, _ = in.Discard(len(laneMagic))
	for {
		b, err := in.Peek(maxRecord)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, 0, err
		}
		if len(b) == 0 {
			return nil, 0, errors.New("cut short: its host did not close it")
		}
		kind, fields := Kind(b[0]), varints{rest: b[1:]}
		at += Time(fields.next())
		i, body := fields.next(), fields.rest
		if int(kind) >= len(fieldCount) || i < 0 || i >= maxLaneDevices {
			return nil, 0, fmt.Errorf("damaged: a record of kind %d for device %d", kind, i)
		}
		for range fieldCount[kind] {
			fields.next()
		}
		if fields.bad {
			return nil, 0, errors.New("cut short or damaged within a record")
		}
		if kind == closed {
			return lives, at, nil
		}
		for int(i) >= len(lives) {
			lives = append(lives, packedLife{})
		}
		life := &lives[i]
		life.records = binary.AppendVarint(append(life.records, byte(kind)), int64(at-life.last))
		life.records = append(life.records, body[:len(body)-len(fields.rest)]...)
		life.last = at
		_, _ = in.Discard(len(b) - len(fields.rest))
	}
}

func (l *Life) unpack(packed []byte) {
	var at Time
	for f := (varints{rest: packed}); len(f.rest) > 0; {
		r := Record{Kind: Kind(f.rest[0])}
		f.rest = f.rest[1:]
		at += Time(f.next())
		r.At = at
		switch r.Kind {
		case Introduced:
			l.From, l.ID, l.Region = at, f.uint(), int(f.next())
			kind := checkin.Kind(f.next())
			l.Switched = kind.Switched()
			l.Charger = kind == checkin.EVCharger
			l.Rating, l.Fallback, l.DriftPPM, l.Chatty = unit.Watts(f.next()), unpackCurve(f.next()), int(f.next()), f.next() != 0
			continue
		case closed, Ended, Off, On, Responds, Stops, Released: // have no fields
		case Sent:
			r.Request, r.Version = f.uint(), f.uint()
		case Reported:
			r.Report, r.Version, r.Crossing, r.Energy = f.uint(), f.uint(), unit.UTC(f.next()), unit.Millijoules(f.next())
		case Got:
			r.Request, r.Version, r.Curve = f.uint(), f.uint(), unpackCurve(f.next())
			r.Lease, r.Recorded, r.Report = time.Duration(f.next())*time.Microsecond, f.uint(), f.uint()
		case Holds, Began:
			r.Version, r.Curve = f.uint(), unpackCurve(f.next())
		case Brings:
			r.Curve = unpackCurve(f.next())
		case Power:
			r.Asked, r.Watts = int32(f.next()), int32(f.next())
		case Able, Drew:
			r.Watts = int32(f.next())
		case Commanded:
			r.Watts, r.Least = int32(f.next()), int32(f.next())
		case Limited:
			r.Limits = Limits(f.next())
		case Lies:
			l.Liar = true
			f.next() // skip the strategy, which is recorded only for people to read
			continue
		case Claimed:
			r.unpackClaim(&f)
		case Misreads:
			r.Sensor = Sensor{Stuck: f.next() != 0, Millihertz: unit.Millihertz(f.next())}
		case Bounded:
			l.Envelope.unpack(&f)
			continue
		case Slow:
			l.Slow = true
			continue
		case Stated, Tallied, Granted, TalliesSaved, Takes, Follows, Sustains:
			l.Continuous = append(l.Continuous, unpackContinuous(at, r.Kind, &f))
			continue
		case Said:
			r.Ago = time.Duration(f.next())
		case CutOff:
			r.CutAt = time.Duration(f.next())
		case Merged:
			r.Activations = int(f.next())
		case Extra:
			r.PacketsSent, r.PacketsReceived = int32(f.next()), int32(f.next())
			if r.PacketsSent == 0 && r.PacketsReceived == 0 {
				r.Kind = Released
			}
		case Filed:
			r.Report = f.uint()
		case RolledBack:
			r.DiskAt, r.Version, r.Report = Time(f.next()), f.uint(), f.uint()
		}
		l.Records = append(l.Records, r)
	}
}

type varints struct {
	rest []byte
	bad  bool
}

func (v *varints) next() int64 {
	n, size := binary.Varint(v.rest)
	if size <= 0 {
		v.bad = true
		return 0
	}
	v.rest = v.rest[size:]
	return n
}

func (v *varints) uint() uint64 { return uint64(v.next()) }
