package emulated

import (
	"context"
	"io"
	"log"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/simonvetter/modbus"

	"prearm/protocol/unit"
)

const (
	// InverterWatts is the inverter's rating.
	InverterWatts unit.Watts = 5000
	// MeterRegister is the input register at which the meter has the frequency, as a float32.
	MeterRegister = 70
	// SiteRegister is the one at which the inverter has the whole site's draw, in the same form. The house draws HouseWatts of that.
	SiteRegister            = 52
	HouseWatts   unit.Watts = 800

	batteryWattHours = 13_500
	inverterInterval = 20 * time.Millisecond
)

// noRegisters refuses every request. Each kind of equipment overrides the one that it answers.
type noRegisters struct{}

func (noRegisters) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (noRegisters) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (noRegisters) HandleHoldingRegisters(*modbus.HoldingRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

func (noRegisters) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

// serveModbus answers at an address for as long as run does.
func serveModbus(address string, handler modbus.RequestHandler, run func()) error {
	server, err := modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + address, Logger: log.New(io.Discard, "", 0)}, handler)
	if err != nil {
		return err
	}
	if err := server.Start(); err != nil {
		return err
	}
	run()
	return server.Stop()
}

type meter struct {
	noRegisters
	grid Grid
}

// RunMeter is a Modbus frequency meter, until ctx ends.
func RunMeter(ctx context.Context, address string, grid Grid) error {
	return serveModbus(address, meter{grid: grid}, func() { <-ctx.Done() })
}

func (m meter) HandleInputRegisters(r *modbus.InputRegistersRequest) ([]uint16, error) {
	return oneFloat(r, MeterRegister, m.grid.Measure(time.Now()))
}

// oneFloat answers for equipment whose only input is a float32.
func oneFloat(r *modbus.InputRegistersRequest, at uint16, value float64) ([]uint16, error) {
	if r.Addr != at || r.Quantity != 2 {
		return nil, modbus.ErrIllegalDataAddress
	}
	bits := math.Float32bits(float32(value))
	return []uint16{uint16(bits >> 16), uint16(bits)}, nil
}

// The inverter has SunSpec models 1, 701, 704 and 713, from register 40000. These are the models' and the
// points' places, counted from there. Each model has two registers more than its length.
const (
	sunSpecBase = 40_000

	common  = 2
	ac      = common + 2 + 66
	control = ac + 2 + 153
	storage = control + 2 + 65
	end     = storage + 2 + 7

	pointConnSt      = ac + 5
	pointW           = ac + 10
	pointHz          = ac + 17
	pointHzSF        = ac + 115
	pointWSetEna     = control + 22
	pointWSet        = control + 24
	pointWSetEnaRvrt = control + 30
	pointWSetRvrtTms = control + 31
	pointWSetRvrtRem = control + 33
	pointWHRtg       = storage + 2
	pointWHAvail     = storage + 3
)

type inverter struct {
	noRegisters
	mu        sync.Mutex
	registers [end + 2]uint16
	revertAt  time.Time // zero if no timer runs
	wattHours float64
}

// RunInverter is a SunSpec battery inverter that idles unless it is commanded, until ctx ends. It tells
// onDraw of each change in its draw.
func RunInverter(ctx context.Context, address string, grid Grid, onDraw func(unit.Watts)) error {
	v := &inverter{wattHours: 0.7 * batteryWattHours}
	copy(v.registers[:], []uint16{0x5375, 0x6e53}) // "SunS"
	starts := []int{common, ac, control, storage, end}
	for i, model := range []uint16{1, 701, 704, 713} {
		copy(v.registers[starts[i]:], []uint16{model, uint16(starts[i+1] - starts[i] - 2)})
	}
	v.registers[end] = 0xffff
	v.registers[pointConnSt] = 1
	v.registers[pointHzSF] = 1<<16 - 3 // millihertz
	v.registers[pointWHRtg] = batteryWattHours
	draw := v.step(time.Now(), grid)
	return serveModbus(address, v, func() {
		for ticks := time.Tick(inverterInterval); ctx.Err() == nil; {
			if next := v.step(<-ticks, grid); next != draw {
				draw = next
				onDraw(draw)
			}
		}
	})
}

func (v *inverter) long(at int) uint32 {
	return uint32(v.registers[at])<<16 | uint32(v.registers[at+1])
}

func (v *inverter) setLong(at int, value uint32) {
	copy(v.registers[at:], []uint16{uint16(value >> 16), uint16(value)})
}

// step moves the inverter on by one interval, and returns its draw.
func (v *inverter) step(now time.Time, grid Grid) unit.Watts {
	hz := grid.Measure(now)
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.revertAt.IsZero() && now.After(v.revertAt) {
		v.registers[pointWSetEna] = v.registers[pointWSetEnaRvrt]
		v.revertAt = time.Time{}
	}
	var export unit.Watts
	if set := unit.Watts(int32(v.long(pointWSet))); v.registers[pointWSetEna] == 1 && (set > 0 && v.wattHours > 0 || set < 0 && v.wattHours < batteryWattHours) {
		export = min(max(set, -InverterWatts), InverterWatts)
	}
	v.wattHours = max(v.wattHours-float64(export)*inverterInterval.Hours(), 0)
	v.registers[pointW] = uint16(export)
	v.registers[pointWHAvail] = uint16(v.wattHours)
	v.setLong(pointHz, uint32(math.Round(1000*hz)))
	v.setLong(pointWSetRvrtRem, uint32(math.Ceil(max(v.revertAt.Sub(now), 0).Seconds())))
	return -export
}

func (v *inverter) HandleInputRegisters(r *modbus.InputRegistersRequest) ([]uint16, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return oneFloat(r, SiteRegister, float64(HouseWatts)-float64(int16(v.registers[pointW])))
}

func (v *inverter) HandleHoldingRegisters(r *modbus.HoldingRegistersRequest) ([]uint16, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	from := int(r.Addr) - sunSpecBase
	to := from + int(r.Quantity)
	if from < 0 || to > len(v.registers) || r.IsWrite && (from < pointWSetEna || to > pointWSetRvrtRem) {
		return nil, modbus.ErrIllegalDataAddress
	}
	if r.IsWrite {
		copy(v.registers[from:to], r.Args)
	}
	if r.IsWrite && from == pointWSetEna { // which starts the timer
		v.revertAt = time.Time{}
		if seconds := v.long(pointWSetRvrtTms); seconds > 0 {
			v.revertAt = time.Now().Add(time.Duration(seconds) * time.Second)
			v.setLong(pointWSetRvrtRem, seconds)
		}
	}
	return slices.Clone(v.registers[from:to]), nil
}
