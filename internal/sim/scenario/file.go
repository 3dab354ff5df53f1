package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"prearm/internal/sys/textfile"
	"prearm/internal/sys/yamlfile"
	"prearm/protocol/field"
)

// DataEnv names a folder in which to look for a recording that is not where
// its scenario says. Measured traces are other people's, so none is shipped.
const DataEnv = "PREARM_DATA"

// ErrNoRecording says that a scenario's frequency file could not be found.
var ErrNoRecording = errors.New("no such recording")

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read the scenario: %w", err)
	}
	s, err := Parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario whose paths are relative to dir.
func Parse(text []byte, dir string) (*Scenario, error) {
	tree, err := parser.ParseBytes(text, 0)
	if err != nil {
		return nil, explain(err)
	}
	if len(tree.Docs) != 1 || tree.Docs[0].Body == nil {
		return nil, errors.New("want one YAML document with a name, a duration and regions")
	}
	src := source{tree}
	s := Default()
	// The mix and the frequency replace their defaults whole: half a mix on top of the
	// default would mean nothing.
	if src.has("fleet.mix") {
		s.Fleet.Mix = Mix{}
	}
	s.Frequency = Frequency{}
	if err := yamlfile.Check(tree.Docs[0].Body, &s); err != nil {
		return nil, explain(err)
	}
	if err := yaml.NodeToValue(tree.Docs[0].Body, &s, yaml.Strict(), durations); err != nil {
		return nil, explain(err)
	}
	s.complete(src)
	if err := s.Validate(); err != nil {
		return nil, src.locate(err)
	}
	if r := s.Frequency.CSV; r != nil {
		rows, err := openRecording(r.Path, dir)
		if err != nil {
			return nil, src.locate(keyError("frequency.csv.path", err))
		}
		s.Frequency = Frequency{Points: r.play(rows)}
	}
	return &s, nil
}

// complete fills in the defaults that depend on other keys.
func (s *Scenario) complete(src source) {
	const mwPerDevice = 0.00075
	for i := range s.Regions {
		if !src.has(fmt.Sprintf("regions[%d].mw", i)) {
			s.Regions[i].MW = float64(s.Regions[i].Devices) * mwPerDevice
		}
	}
	if s.Network.RTTP99 == 0 {
		s.Network.RTTP99 = s.Network.RTT
	}
	if s.Frequency.CSV == nil && len(s.Frequency.Points) == 0 {
		s.Frequency = Default().Frequency
	}
	for i := range s.Faults {
		if f := &s.Faults[i]; f.Do.OnNodes() && !src.has(fmt.Sprintf("faults[%d].node", i)) {
			f.Node = Targets{Any}
		}
	}
	m := &s.Fleet.Mix
	if sum := m.sum(); within(sum, 0.98, 1.02) && !within(sum, 1-1e-9, 1+1e-9) {
		*m = Mix{m.Battery / sum, m.WaterHeater / sum, m.EVCharger / sum}
	}
}

func (m Mix) sum() float64 { return m.Battery + m.WaterHeater + m.EVCharger }

func openRecording(path, dir string) ([]Point, error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	file, err := os.Open(path)
	if data := os.Getenv(DataEnv); errors.Is(err, fs.ErrNotExist) && data != "" {
		path = filepath.Join(data, filepath.Base(path))
		file, err = os.Open(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s; put it there, or set %s to the folder that holds it", ErrNoRecording, path, DataEnv)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := readRows(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

// Marshal returns the scenario as a self-contained file: every default is spelled out, and a recording
// has become points.
func (s *Scenario) Marshal() ([]byte, error) {
	return yaml.MarshalWithOptions(s, yaml.IndentSequence(true),
		yaml.CustomMarshaler(oneLine[Region]), yaml.CustomMarshaler(oneLine[Fault]))
}

func oneLine[T any](v T) ([]byte, error) { return yaml.MarshalWithOptions(v, yaml.Flow(true)) }

// Save writes the scenario to a file.
func (s *Scenario) Save(path string) error {
	text, err := s.Marshal()
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// durations refuses a bare number, which the library would take for nanoseconds.
var durations = yaml.CustomUnmarshaler(func(d *time.Duration, text []byte) error {
	var value any
	err := yaml.Unmarshal(text, &value)
	if err == nil {
		*d, err = time.ParseDuration(fmt.Sprint(value))
	}
	if err != nil {
		return fmt.Errorf("%q is not a duration: give a unit, as in 1.5s or 20m", strings.TrimSpace(string(text)))
	}
	return nil
})

func explain(err error) error {
	if unknown, ok := errors.AsType[*yaml.UnknownFieldError](err); ok {
		return fmt.Errorf("line %d: unknown key %q; docs/scenario-format.md lists the keys", unknown.Token.Position.Line, unknown.Token.Value)
	}
	if bad, ok := errors.AsType[yaml.Error](err); ok && bad.GetToken() != nil {
		return fmt.Errorf("line %d: %s", bad.GetToken().Position.Line, bad.GetMessage())
	}
	return err
}

// A source is a parsed file, kept to say where a key is.
type source struct{ tree *ast.File }

func (src source) find(key string) ast.Node {
	path, err := yaml.PathString("$." + key)
	if err != nil {
		return nil
	}
	node, err := path.FilterFile(src.tree)
	if err != nil {
		return nil
	}
	return node
}

func (src source) has(key string) bool { return src.find(key) != nil }

// locate adds to an error the line of the key at fault or, if the file lacks that key, of its nearest parent.
func (src source) locate(err error) error {
	if at := yamlfile.Find(src.tree.Docs[0].Body, field.Of(err)); at != nil {
		return fmt.Errorf("line %d: %w", at.Position.Line, err)
	}
	return err
}
