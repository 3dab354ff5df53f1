package telemetry

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"prearm/api"
	"prearm/protocol/contract"
)

const (
	timeLayout = "20060102T150405.000"
	dayLayout  = "2006-01-02.csv"
	day        = 24 * time.Hour
	// columns follow the product's name in each line of a log. They are the Nordic operators', but for the last.
	columns = "DateTime,InsAcPow,GridFreq,CalcBaseline,Cap_%[1]s,ContStatus_%[1]s,Activated_%[1]s,ResSize_%[1]s,Estimated"
)

// A Log is a folder with a file for each region and UTC day, and a line for each reading.
type Log string

func (l Log) path(region string, at time.Time) string {
	return filepath.Join(string(l), url.PathEscape(region)+"-"+at.UTC().Format(dayLayout))
}

// Add appends a reading. It leaves out a region that was not heard whole, so that an export shows a gap, and no wrong figure.
func (l Log) Add(t api.Telemetry) error {
	var hz string
	if t.Hz != 0 {
		hz = fmt.Sprintf("%.3f", t.Hz)
	}
	for _, r := range t.Regions {
		if !r.Whole {
			continue
		}
		file, err := os.OpenFile(l.path(r.Region, t.Time), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		if err != nil {
			return err
		}
		// Homes are heard only now and then. So while any may be responding, the powers are not a measurement of this second.
		estimated := 0
		if r.Estimated || r.Activated != 0 || t.Hz == 0 {
			estimated = 1
		}
		power, activated := fmt.Sprintf("%.6f", r.Power.MW()), fmt.Sprintf("%.6f", r.Activated.MW())
		if r.Unknown {
			power, activated = "", ""
		}
		// A line has a mark at each end, so one that a crash has torn is known, and spoils no other.
		_, err = fmt.Fprintf(file, "\n%s,%s,%s,%s,%.6f,%.6f,%d,%s,%.2f,%d;", r.Product, t.Time.UTC().Format(timeLayout),
			power, hz, r.Baseline.MW(), r.Held.MW(), min(r.Held, 1), activated, r.Endurance.Duration().Minutes(), estimated)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// An Export is one region's readings for one product, from From until just before To.
type Export struct {
	Region, Product string
	From, To        time.Time

	// Rows counts those that were written, and Estimated those of them that are marked so. Unlogged is the time in gaps of over maxStep.
	Rows, Estimated int
	Unlogged        time.Duration
	last            time.Time
}

const maxStep = 2 * time.Second

// services are the Nordic operators' names for the presets.
var services = map[string]string{contract.FCRDUp.String(): "FcrdUp", contract.StaticFCRDUp.String(): "FcrdUp", contract.NordicFFR.String(): "Ffr", contract.FCRDDown.String(): "FcrdDo"}

// Write writes the export from a log, a line at a time.
func (x *Export) Write(w io.Writer, l Log) error {
	out := bufio.NewWriter(w)
	service, named := services[x.Product]
	if !named {
		service = x.Product
	}
	fmt.Fprintf(out, columns+"\r\n", service)
	x.last = x.From
	for at := x.From.Truncate(day); at.Before(x.To); at = at.Add(day) {
		if err := x.copyDay(out, l.path(x.Region, at)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if x.pass(x.To); x.Rows == 0 {
		return fmt.Errorf("%s has no reading of %q in that period", l, x.Region)
	}
	return out.Flush()
}

func (x *Export) pass(at time.Time) {
	if gap := at.Sub(x.last); gap > maxStep {
		x.Unlogged += gap
	}
	x.last = at
}

func (x *Export) copyDay(out io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		line, whole := strings.CutSuffix(lines.Text(), ";")
		cells := strings.Split(line, ",")
		if len(cells) == 1+strings.Count(columns, ",") { // an earlier release did not say
			cells = append(cells, "")
		}
		if !whole || len(cells) != 2+strings.Count(columns, ",") {
			continue
		}
		at, err := time.Parse(timeLayout, cells[1])
		if err != nil || at.Before(x.last) || !at.Before(x.To) {
			continue
		}
		if cells[0] != x.Product {
			copy(cells[5:], []string{"0.000000", "0", "0.000000", "0.00"})
		}
		fmt.Fprint(out, strings.Join(cells[1:], ","), "\r\n")
		x.pass(at)
		if x.Rows++; cells[len(cells)-1] == "1" {
			x.Estimated++
		}
	}
	return lines.Err()
}
