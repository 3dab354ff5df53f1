package main

// This file decodes DIR/history/ (prearm's internal/sim/history/README.md). Times become nanoseconds since the run's zero.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"
)

type runFile struct {
	Name     string
	Zero     int64
	Lease    int64 `json:"lease_ns"`
	Sustain  int64 `json:"sustain_ns"`
	Reboots  bool
	Slow     bool `json:"slow_restore"`
	Droop    bool
	Duration int64   `json:"duration_ns"`
	RTT      int64   `json:"rtt_ns"`
	Noise    float64 `json:"noise_hz"`
	Regions  []struct {
		Name    string
		Devices int
		Share   int64 `json:"share_w"`
	}
	Products  []product
	Changes   []change
	Moves     []move
	Frequency []struct {
		At int64 `json:"at_ns"`
		Hz float64
	}
	Faults     []fault
	Continuous *continuousSales
}

type fault struct {
	Do, Region  string
	From, Until int64
	Nodes       []int
	Share       float64
}

type change struct {
	At       int64 `json:"at_ns"`
	Taken    int64 `json:"taken_ns"`
	Droop    bool
	Shares   []int64 `json:"shares_w"`
	Products []product
}

// A move says which region granted a device's plans after a version.
type move struct {
	Device, After int64
	Region        int
}

type hostFile struct {
	Index int
	Lag   int64 `json:"lag_ns"`
	Late  bool  // its homes were enrolled during the run
	// Notes is false for the homes of 7561ec7a, which follow only the basic protocol.
	Notes bool `json:"gives_notes"`
}

type settlementFile struct {
	Quarters struct{ Records []quarterRecord }
	Events   []struct {
		Start    int64 `json:"start_ms"`
		End      int64 `json:"end_ms"`
		Partial  bool
		Response struct {
			From  int64 `json:"from_ms"`
			Step  int64 `json:"step_ns"`
			Watts []int64
		}
	}
}

type call struct {
	Start, End int64
	Armed      int64 `json:"armed_w"` // the fleet's
	Regions    []struct {
		Region     string
		Armed      int64 `json:"armed_w"`
		Borrowed   int64 `json:"borrowed_w"`
		Unknown    bool  `json:"loans_unknown"`
		Continuous int64 `json:"continuous_armed_w"`
		Room       int64 `json:"continuous_room_w"`
		Partial    bool
	}
}

// The kinds of record, and how many fields each has.
const closed, introduced, sent, reported, got, holds, began, ended, power, able, limited, off, on = 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12

const lies, claimed, misreads, rolledBack, responds, said, filed, bounded, stops = 13, 14, 15, 16, 17, 18, 19, 20, 21

const cutOff, merged, extra, drew, brings, commanded, slow = 22, 23, 24, 25, 26, 27, 28

var (
	kinds  = strings.Fields("closed introduced sent reported got holds began ended power able limited off on lies claimed misreads rolled-back responds said filed bounded stops cut-off merged extra drew brings commanded slow stated tallied granted tallies-saved takes follows sustains")
	fields = [...]int{0, 7, 2, 4, 6, 2, 2, 0, 2, 1, 1, 0, 0, 1, 6, 2, 3, 0, 1, 1, 6, 0, 1, 1, 2, 1, 1, 2, 0, 3, 4, 3, 1, 2, 3, 1}
)

// The outcomes of a statement's records that hold no report.
const missing, unplaced, excluded = 0, 4, 5

// A row is a record of a statement, without its device: the outcome, the count of reports, millijoules, and then its notes.
type row [11]int64

const baselineField, notedField, assumedField = 3, 4, 7

const notesWidth = 9

type record struct {
	kind byte
	at   int64
	f    [7]int64
}

// must ends with status 2: a history that cannot be read is never a pass.
func must(ok bool, what ...any) {
	if !ok {
		fmt.Fprintln(os.Stderr, append([]any{"unusable history:"}, what...)...)
		os.Exit(2)
	}
}

func readFile(path string) []byte {
	b, err := os.ReadFile(path)
	must(err == nil, err)
	return b
}

func readJSON(path string, v any) { must(json.Unmarshal(readFile(path), v) == nil, path) }

// readLane returns each device's records, the last of which is "closed".
func readLane(path string, zero int64) (devices [][]record) {
	b, ok := bytes.CutPrefix(readFile(path), []byte("prearm lane 1\n"))
	must(ok, path)
	next := func() int64 {
		v, n := binary.Varint(b)
		if b = b[max(n, 0):]; n <= 0 {
			must(false, path, "is cut short")
		}
		return v
	}
	for at := -zero; len(b) > 0 && int(b[0]) < len(fields); {
		r := record{kind: b[0]}
		b = b[1:]
		at += next()
		i := int(next())
		for k := range fields[r.kind] {
			r.f[k] = next()
		}
		if r.at = at; r.kind == closed {
			for i := range devices {
				devices[i] = append(devices[i], r)
			}
			return devices
		}
		if r.kind == introduced && i == len(devices) {
			devices = append(devices, nil)
		}
		if i < 0 || i >= len(devices) {
			break
		}
		devices[i] = append(devices[i], r)
	}
	must(false, path, "is damaged or was not closed")
	return nil
}

// readTable calls visit with each row of a statement, a disk or its syncs.
func readTable(path string, width int, visit func([]int64)) {
	in := bytes.NewReader(readFile(path))
	count, err := binary.ReadUvarint(in)
	for row := make([]int64, width); count > 0 && err == nil; count-- {
		for i := range row {
			var v uint64
			v, err = binary.ReadUvarint(in)
			row[i] = int64(v)
		}
		visit(row)
	}
	must(err == nil && in.Len() == 0, path)
}
