package cli

import (
	"bufio"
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
	// ignored names the columns that were not asked for.
	ignored []string
}

// readCSV passes each row to take, with its cells in the order of columns.
// The file's header must name those columns, in any order and case. It also shows whether commas,
// semicolons or tabs separate the cells.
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
	text := bufio.NewReader(r)
	first, _ := text.ReadString('\n')           // a header that cannot be read names no column
	first = strings.TrimPrefix(first, "\ufeff") // spreadsheets start a file with a byte order mark
	reader := csv.NewReader(io.MultiReader(strings.NewReader(first), text))
	reader.Comma = slices.MaxFunc([]rune{',', ';', '\t'}, func(a, b rune) int { return strings.Count(first, string(a)) - strings.Count(first, string(b)) })
	reader.ReuseRecord = true
	reader.TrimLeadingSpace = reader.Comma != '\t' // or it would swallow an empty cell
	header, _ := reader.Read()
	places, err := s.findColumns(header, columns)
	if err != nil {
		return err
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
		if strings.TrimSpace(strings.Join(record, "")) == "" {
			continue
		}
		for i, place := range places {
			cells[i] = strings.TrimSpace(record[place])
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

// findColumns returns the place of each column in the header.
func (s *csvInput) findColumns(header, columns []string) ([]int, error) {
	places := slices.Repeat([]int{-1}, len(columns))
	for place, name := range header {
		switch i := slices.Index(columns, strings.ToLower(strings.TrimSpace(name))); {
		case i < 0:
			s.ignored = append(s.ignored, name)
		case places[i] >= 0:
			return nil, fmt.Errorf("%s:1: column %d, %q, is repeated: keep one", s.name, place+1, name)
		default:
			places[i] = place
		}
	}
	if i := slices.Index(places, -1); i >= 0 {
		return nil, fmt.Errorf("%s:1: there is no column %q: start the file with the header %s", s.name, columns[i], strings.Join(columns, ","))
	}
	return places, nil
}

// noteIgnored tells the user of the columns that were not read.
func (s *csvInput) noteIgnored(w io.Writer) {
	if len(s.ignored) > 0 {
		fmt.Fprintf(w, "%s: ignoring the columns %q\n", s.name, s.ignored)
	}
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
