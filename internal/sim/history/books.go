package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// A Settlement is what the API said at the end of the run.
type Settlement struct {
	Events []Event `json:"events"`
	// Unmatched are the activations that were listed as fitting no event.
	Unmatched []ReportID `json:"unmatched"`
	// Quarters is nil unless a continuous product was sold.
	Quarters *Quarters `json:"quarters,omitempty"`
}

// An Event is one event's final statement.
type Event struct {
	Start unit.UTC `json:"start_ms"`
	End   unit.UTC `json:"end_ms"` // zero if it was still running
	// Partial says that the statement reported a shard as lacking.
	Partial bool `json:"partial,omitempty"`
	// Response is what the event was scored by.
	Response *Response `json:"response,omitempty"`
	// Rows are exactly as the API gave them, including any duplicates.
	Rows []Row `json:"-"`
}

// A Response is the fleet's power as a statement gives it, at even steps.
type Response struct {
	From  unit.UTC      `json:"from_ms"`
	Step  time.Duration `json:"step_ns"`
	Watts []unit.Watts  `json:"watts"`
}

// A Row is one record of a statement.
type Row struct {
	Device      uint64
	Outcome     Outcome
	Activations int // how many were folded into it
	Energy      unit.Millijoules
	Baseline    unit.Watts
	Notes       Notes
}

// Outcome is what a row says of its device.
type Outcome uint8

// The outcomes.
const (
	Missing Outcome = iota
	NoShare
	Fallback
	Delivered
	Unplaced
	Excluded // by the operator
)

var outcomeNames = []string{"missing", "no_share", "fallback", "delivered", "unplaced", "excluded"}

// ParseOutcome reads an outcome as a statement spells it.
func ParseOutcome(name string) (Outcome, error) {
	if name == "membership_unknown" { // it too says that there is no report, and is judged so
		return Missing, nil
	}
	i := slices.Index(outcomeNames, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown outcome %q: want one of %v", name, outcomeNames)
	}
	return Outcome(i), nil
}

func (o Outcome) String() string { return outcomeNames[int(o)%len(outcomeNames)] }

// A ReportID names one report of one device.
type ReportID struct {
	Device uint64 `json:"device"`
	Number uint64 `json:"number"`
}

func statementName(event int) string { return fmt.Sprintf("statement-%03d.bin", event) }

// WriteSettlement writes settlement.json, and a file of rows for each event.
func WriteSettlement(folder Folder, s Settlement) error {
	for i, event := range s.Events {
		err := writeTable(folder, statementName(i), event.Rows, func(r Row, cells []uint64) []uint64 {
			return append(cells, r.Device, uint64(r.Outcome), uint64(r.Activations), uint64(r.Energy))
		})
		if err := errors.Join(err, writeNotes(folder, i, event.Rows)); err != nil {
			return err
		}
	}
	return writeJSON(folder, "settlement.json", s)
}

// ReadSettlement reads what WriteSettlement wrote.
func ReadSettlement(folder Folder) (Settlement, error) {
	s, err := readJSON[Settlement](folder, "settlement.json")
	for i := 0; i < len(s.Events) && err == nil; i++ {
		s.Events[i].Rows, err = readTable(folder, statementName(i), 4, func(c []uint64) Row {
			return Row{Device: c[0], Outcome: Outcome(c[1]), Activations: int(c[2]), Energy: unit.Millijoules(c[3])}
		})
		if err == nil {
			err = readNotes(folder, i, s.Events[i].Rows)
		}
	}
	return s, err
}

// WriteDisk records the reports that were found on a stopped node's disk, in
// any order. A report may be named twice.
func WriteDisk(folder Folder, node int, reports []ReportID) error {
	return writeTable(folder, fmt.Sprintf("disk-%04d.bin", node), reports, func(r ReportID, cells []uint64) []uint64 {
		return append(cells, r.Device, r.Number)
	})
}

// ReadDisks returns what each node's disk held.
func ReadDisks(folder Folder) ([][]ReportID, error) {
	return readTables(folder, "disk-*.bin", 2, func(c []uint64) ReportID { return ReportID{c[0], c[1]} })
}

func readTables[T any](folder Folder, pattern string, width int, join func([]uint64) T) ([][]T, error) {
	names, err := folder.Match(pattern)
	tables := make([][]T, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		tables[i], err = readTable(folder, names[i], width, join)
	}
	return tables, err
}

// writeTable writes the number of rows and then their cells, all as uvarints.
func writeTable[T any](folder Folder, name string, rows []T, split func(T, []uint64) []uint64) error {
	file, err := folder.Create(name)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	put := func(n uint64) { _, _ = out.Write(binary.AppendUvarint(out.AvailableBuffer(), n)) } // Flush has the error
	put(uint64(len(rows)))
	var cells []uint64
	for _, row := range rows {
		cells = split(row, cells[:0])
		for _, cell := range cells {
			put(cell)
		}
	}
	return errors.Join(out.Flush(), file.Close())
}

func readTable[T any](folder Folder, name string, width int, join func([]uint64) T) ([]T, error) {
	file, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in, cells := bufio.NewReader(file), make([]uint64, width)
	count, err := binary.ReadUvarint(in)
	var rows []T
	for ; count > 0 && err == nil; count-- {
		for i := 0; i < width && err == nil; i++ {
			cells[i], err = binary.ReadUvarint(in)
		}
		rows = append(rows, join(cells))
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return rows, nil
}
