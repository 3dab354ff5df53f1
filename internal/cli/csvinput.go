package cli

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"prearm/internal/sys/textfile"
)

const (
	// maxBadLines is enough to show what kind of thing is wrong with a file.
	maxBadLines = 20
	// maxHeaderLine leaves room for a title and a publisher's notes.
	maxHeaderLine = 50
)

// A column is one that a file must have, unless it is optional.
type column struct {
	name string
	// headings matches those that it may have, as plainHeading leaves them.
	headings *regexp.Regexp
	optional bool
	// check, unless nil, makes it stand for all the columns that are not read. It is given each of their cells, and those that are read.
	// Its own cell is then the whole row.
	check func(heading, cell string, cells []string) error
}

// rowSeparator joins the cells of a row, for the column that has a check.
const rowSeparator = "\x1f"

var (
	// A sign of money or a percentage is no punctuation, and nor is one that the file's encoding has lost.
	punctuation = regexp.MustCompile(`[^\pL\pN\p{Sc}%\x{fffd}]`)
	signPer     = regexp.MustCompile(`^[^\pL\pN]*/`)
)

// plainHeading returns a heading in lower case, without its punctuation. So Volume (MW) is volumemw, but €/MW is permw.
func plainHeading(text string) string {
	return punctuation.ReplaceAllString(signPer.ReplaceAllString(strings.ToLower(text), "per"), "")
}

func anyOther(check func(heading, cell string, cells []string) error) column {
	return column{optional: true, check: check}
}

// headed returns a column that goes by its name, or by any heading that matches one of the patterns.
func headed(name string, patterns ...string) column {
	return column{name: name, headings: regexp.MustCompile("^(" + strings.Join(append(patterns, plainHeading(name)), "|") + ")$")}
}

func (c column) ifAny() column {
	c.optional = true
	return c
}

// A csvInput is a CSV file that an operator has supplied.
type csvInput struct {
	name string
	// lines holds the line of each row that has been taken.
	lines []int
	bad   []string
	// keepsNoLines is for a file that the cluster wrote, which may have millions of rows, or none.
	keepsNoLines bool
	// isRemark, unless nil, picks the rows that are to be passed over, and remarks has their lines.
	isRemark func(row []string) bool
	remarks  []int
	// guess, unless nil, is given the first lines, and the header that came nearest. It may return a better one.
	guess func(lines []string, nearest header) (header, error)
	end   lastByte
	header
}

// A lastByte is the last that was written to it.
type lastByte byte

func (b *lastByte) Write(p []byte) (int, error) {
	*b = lastByte(p[len(p)-1])
	return len(p), nil
}

// A header is the line that names a file's columns. It also shows whether commas, semicolons or tabs separate the cells.
type header struct {
	line      int
	separator rune
	headings  []string
	// places has each column's, or -1. missing names the needed ones among those, and ignored the headings that were not asked for.
	places           []int
	missing, ignored []string
	repeated         error
	// guessed says which columns were taken for what they hold, and not for their headings.
	guessed string
}

// readCSV passes each row to take, with its cells in the order of columns. The file's header may have them in any order.
func readCSV(path string, columns []column, take func(cells []string) error) (*csvInput, error) {
	s := &csvInput{name: path}
	return s, s.readFile(columns, take)
}

func (s *csvInput) readFile(columns []column, take func(cells []string) error) error {
	switch strings.ToLower(filepath.Ext(s.name)) {
	case ".xlsx", ".xls", ".ods":
		return fmt.Errorf("%s is a workbook: save its sheet as CSV", s.name)
	case ".zip", ".7z", ".gz":
		return fmt.Errorf("%s is an archive: unpack it, and give the CSV file", s.name)
	}
	file, err := os.Open(s.name)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.read(file, columns, take)
}

func (s *csvInput) read(r io.Reader, columns []column, take func(cells []string) error) error {
	text := bufio.NewReader(io.TeeReader(&newlines{Reader: textfile.NewReader(r)}, &s.end))
	lines, err := firstLines(text)
	if err == nil {
		err = s.findHeader(lines, columns)
	}
	if err != nil {
		return err
	}
	rows := io.MultiReader(strings.NewReader(strings.Join(lines[s.line:], "")), text)
	reader, cells := csvReader(rows, s.separator), make([]string, len(columns))
	for len(s.bad) < maxBadLines {
		record, err := reader.Read()
		if parse, ok := errors.AsType[*csv.ParseError](err); ok {
			s.addBadLine(s.line+parse.StartLine, parse.Err.Error())
			continue
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if blank(record) {
			continue
		}
		if err = s.pick(cells, record, columns); err == nil {
			err = take(cells)
		}
		if line, _ := reader.FieldPos(0); err != nil && s.isRemark != nil && s.isRemark(record) {
			s.remarks = append(s.remarks, s.line+line)
		} else if err != nil {
			s.addBadLine(s.line+line, err.Error())
		} else if !s.keepsNoLines {
			s.lines = append(s.lines, s.line+line)
		}
	}
	if len(s.lines)+len(s.bad) == 0 && !s.keepsNoLines {
		return fmt.Errorf("%s has nothing but its header", s.name)
	}
	return nil
}

func csvReader(r io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(r)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' // or it would swallow an empty cell
	return reader
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// firstLines reads those among which the header must be.
func firstLines(text *bufio.Reader) (lines []string, err error) {
	for err == nil && len(lines) < maxHeaderLine {
		var line string
		if line, err = text.ReadString('\n'); line != "" {
			lines = append(lines, line)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return lines, err
}

// findHeader takes the first line that names every column. If there is none, it blames the one that came nearest.
func (s *csvInput) findHeader(lines []string, columns []column) (err error) {
	if len(lines) == 0 {
		return fmt.Errorf("%s is empty", s.name)
	}
	for i, written := range lines {
		h := parseHeader(written, columns)
		if h.line = i + 1; i == 0 || len(h.missing) < len(s.missing) {
			s.header = h
		}
	}
	if len(s.missing) == 0 && s.repeated != nil {
		return fmt.Errorf("%s:%d: %w", s.name, s.line, s.repeated)
	}
	if s.guess != nil {
		if s.header, err = s.guess(lines, s.header); err != nil {
			return fmt.Errorf("%s:%d: %w", s.name, max(s.line, 1), err)
		}
	}
	if len(s.missing) == 0 {
		return nil
	}
	all := parseHeader("", columns).missing
	return fmt.Errorf("%s:%d: there is no column %q: start the file with the header %s", s.name, s.line, s.missing[0], strings.Join(all, ","))
}

func parseHeader(line string, columns []column) header {
	h := header{places: slices.Repeat([]int{-1}, len(columns))}
	h.separator = slices.MaxFunc([]rune{',', ';', '\t'}, func(a, b rune) int { return strings.Count(line, string(a)) - strings.Count(line, string(b)) })
	headings, _ := csvReader(strings.NewReader(line), h.separator).Read() // one that cannot be read names no column
	h.headings = headings
	for place, heading := range headings {
		switch i := slices.IndexFunc(columns, func(c column) bool { return c.check == nil && c.headings.MatchString(plainHeading(heading)) }); {
		case i < 0:
			h.ignored = append(h.ignored, heading)
		case h.places[i] >= 0:
			h.repeated = fmt.Errorf("column %d, %q, is repeated: keep one", place+1, heading)
			if first := headings[h.places[i]]; plainHeading(first) != plainHeading(heading) {
				h.repeated = fmt.Errorf("both %q and %q could be the column %q: keep one", first, heading, columns[i].name)
			}
		default:
			h.places[i] = place
		}
	}
	stoodIn := false // an optional column can stand in for the next that is needed
	for i, c := range columns {
		found := stoodIn || h.places[i] >= 0
		if stoodIn = found && c.optional; !found && !c.optional {
			h.missing = append(h.missing, c.name)
		}
	}
	return h
}

// pick fills cells from a row.
func (h *header) pick(cells, row []string, columns []column) error {
	if width := len(h.headings); len(row) < width || !blank(row[width:]) || len(row) > width && h.separator == ',' && splitsANumber(row) {
		return fmt.Errorf("wrong number of fields: this row has %d, and the header %d; put any that holds a %q in quotes", len(row), width, h.separator)
	}
	for i, place := range h.places {
		if place >= 0 {
			cells[i] = strings.TrimSpace(row[place])
		} else if columns[i].check != nil {
			cells[i] = strings.Join(row, rowSeparator)
		}
	}
	for _, c := range columns {
		for place := 0; c.check != nil && place < len(h.headings); place++ {
			if cell := strings.TrimSpace(row[place]); cell != "" && !slices.Contains(h.places, place) {
				if err := c.check(h.headings[place], cell, cells); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// splitNumber matches two cells, joined by a line feed, that a decimal comma or a comma between thousands could have made of one.
var splitNumber = regexp.MustCompile(`(?m)(^\s*-?[\d\pZ]+|:\d\d:\d\d)\n(\d{3}\.|\d+([^\d.]|$))`)

// splitsANumber reports whether a row's spare cell could have come from a number, and not from a separator at its end.
func splitsANumber(row []string) bool { return splitNumber.MatchString(strings.Join(row, "\n")) }

// newlines ends each line with a line feed, however the file does.
type newlines struct {
	io.Reader
	last byte
}

func (r *newlines) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	out := p[:0]
	for _, b := range p[:n] {
		if b == '\r' {
			out = append(out, '\n')
		} else if b != '\n' || r.last != '\r' {
			out = append(out, b)
		}
		r.last = b
	}
	return len(out), err
}

// noteIgnored tells the user of the lines and columns that were not read.
func (s *csvInput) noteIgnored(w io.Writer) {
	if s.guessed != "" {
		fmt.Fprintf(w, "%s: %s, from line %d on\n", s.name, s.guessed, s.line+1)
	} else if s.line > 1 {
		fmt.Fprintf(w, "%s: ignoring what is above the header, which is on line %d\n", s.name, s.line)
	}
	if len(s.remarks) > 0 {
		fmt.Fprintf(w, "%s: ignoring %s with no figures, from line %d on\n", s.name, english.Plural(len(s.remarks), "line", ""), s.remarks[0])
	}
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
