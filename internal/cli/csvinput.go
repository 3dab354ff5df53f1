package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// maxBadLines is enough to show what kind of thing is wrong with a file.
const maxBadLines = 20

// A csvInput is a CSV file that an operator has supplied.
type csvInput struct {
	name string
	// lines holds the line of each row that has been taken.
	lines []int
	bad   []string
}

// readCSV passes each row to take, with its cells in the order of columns.
// The file's header must name those columns, in any order, and no others.
func readCSV(path string, columns []string, take func(cells []string) error) (*csvInput, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s := &csvInput{name: path}
	return s, s.read(file, columns, take)
}

func (s *csvInput) read(r io.Reader, columns []string, take func(cells []string) error) error {
	reader := csv.NewReader(r)
	reader.ReuseRecord = true
	reader.TrimLeadingSpace = true
	header, _ := reader.Read() // a header that cannot be read names no column
	places := make([]int, len(columns))
	if len(header) > 0 {
		header[0] = strings.TrimPrefix(header[0], "\ufeff") // spreadsheets start a file with a byte order mark
	}
	for i, column := range columns {
		places[i] = slices.Index(header, column)
		if places[i] < 0 {
			return fmt.Errorf("%s:1: there is no column %q: start the file with the header %s", s.name, column, strings.Join(columns, ","))
		}
	}
	for i, name := range header {
		if !slices.Contains(places, i) {
			return fmt.Errorf("%s:1: column %d, %q, is unknown or repeated, and would be ignored: keep only %s", s.name, i+1, name, strings.Join(columns, ","))
		}
	}
	cells := make([]string, len(columns))
	for len(s.bad) < maxBadLines {
		record, err := reader.Read()
		if parse, ok := errors.AsType[*csv.ParseError](err); ok {
			s.addBadLine(parse.StartLine, parse.Err.Error())
			continue
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for i, place := range places {
			cells[i] = record[place]
		}
		line, _ := reader.FieldPos(0)
		if err := take(cells); err != nil {
			s.addBadLine(line, err.Error())
		} else {
			s.lines = append(s.lines, line)
		}
	}
	if len(s.lines)+len(s.bad) == 0 {
		return fmt.Errorf("%s has nothing but its header", s.name)
	}
	return nil
}

func (s *csvInput) addBadLine(line int, reason string) {
	s.bad = append(s.bad, fmt.Sprintf("%s:%d: %s", s.name, line, reason))
}

// badLinesError lists the bad lines, if there are any.
func (s *csvInput) badLinesError(consequence string) error {
	if len(s.bad) == 0 {
		return nil
	}
	return fmt.Errorf("%s:\n%s", consequence, strings.Join(s.bad, "\n"))
}
