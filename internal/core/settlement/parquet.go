package settlement

import (
	"cmp"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// parquetCells writes a row as a shard's leader sends it for a Parquet file. Each figure follows a flag that says whether there is one.
type parquetCells struct{ row []byte }

func (c *parquetCells) text(s string) { c.row = wire.Bytes(c.row, s) }

func (c *parquetCells) number(n *int64) {
	if c.row = wire.Flags(c.row, n != nil); n != nil {
		c.row = wire.Int(c.row, *n)
	}
}

func (c *parquetCells) joules(j *float64) {
	if c.row = wire.Flags(c.row, j != nil); j != nil {
		c.row = wire.Fixed(c.row, math.Float64bits(*j))
	}
}

func (c *parquetCells) time(t unit.UTC) {
	if c.row = wire.Flags(c.row, t != 0); t != 0 {
		c.row = wire.Int(c.row, t)
	}
}

func (c *parquetCells) endRow() (row []byte) {
	row, c.row = c.row, c.row[:0]
	return row
}

// A column gathers the next few values of one field.
type column struct {
	kind     parquet.Kind
	optional bool
	values   []parquet.Value
}

// read takes the next cell. Its text stays in the reader's memory.
func (c *column) read(r *wire.Reader, index int) {
	var v parquet.Value
	switch {
	case c.kind == parquet.ByteArray:
		v = parquet.ByteArrayValue(r.Bytes())
	case r.UpTo(1) == 0:
		if !c.optional {
			r.Fail()
		}
	case c.kind == parquet.Double:
		v = parquet.DoubleValue(math.Float64frombits(r.Fixed()))
	default:
		v = parquet.Int64Value(r.Int())
	}
	defined := 0
	if c.optional && !v.IsNull() {
		defined = 1
	}
	c.values = append(c.values, v.Level(0, defined, index))
}

// commonOptions are those of every file. The library would name its own version, which differs between nodes during an upgrade.
func commonOptions() []parquet.WriterOption {
	return []parquet.WriterOption{parquet.Compression(&parquet.Snappy), parquet.CreatedBy("prearm", "1", "1")}
}

// parquetOptions avoid two of the library's choices, which several readers lack: pages of version 2, and text whose lengths are given as differences.
func parquetOptions() []parquet.WriterOption {
	return append(commonOptions(), parquet.DataPageVersion(1), parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain))
}

// optionsOf returns those that a stored file was written with, so that one with a blanked name stays the same from release to release.
func optionsOf(file *parquet.File) []parquet.WriterOption {
	for _, group := range file.Metadata().RowGroups {
		for _, chunk := range group.Columns {
			if slices.Contains(chunk.MetaData.Encoding, parquet.DeltaLengthByteArray.Encoding()) {
				return commonOptions()
			}
		}
	}
	return parquetOptions()
}

type parquetTable struct{ out *parquet.GenericWriter[Row] }

func (t parquetTable) Decode(encoded []byte) func() error {
	group := t.out.BeginRowGroup()
	err := fillRowGroup(group, encoded)
	return func() error {
		if err == nil {
			_, err = group.Commit()
		}
		return err
	}
}

// rowsAtOnce is how many rows go to the columns together. A page can end only after so many, so a file's bytes depend on it.
const rowsAtOnce = 64

func fillRowGroup(group *parquet.ConcurrentRowGroupWriter, encoded []byte) error {
	var columns []column
	for _, field := range group.Schema().Fields() {
		columns = append(columns, column{kind: field.Type().Kind(), optional: field.Optional()})
	}
	r := wire.NewReader(encoded)
	for r.More() {
		for n := 0; n < rowsAtOnce && r.More(); n++ {
			for i := range columns {
				columns[i].read(&r, i)
			}
		}
		if r.Failed() {
			break
		}
		for i, out := range group.ColumnWriters() {
			if _, err := out.WriteRowValues(columns[i].values); err != nil {
				return err
			}
			columns[i].values = columns[i].values[:0]
		}
	}
	return cmp.Or(r.End(), group.Flush())
}

func (t parquetTable) Close() error { return t.out.Close() }
