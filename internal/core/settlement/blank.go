package settlement

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"

	"prearm/protocol/checkin"
)

// Forgotten reports whether a device's name has been erased.
type Forgotten func(checkin.DeviceID) (bool, error)

func (f Forgotten) of(device []byte) (bool, error) {
	var id checkin.DeviceID
	if err := id.UnmarshalText(device); err != nil {
		return false, err
	}
	return f(id)
}

var errNoNames = errors.New("the stored records lack the column device or name")

// Blank copies a file of records, whichever release wrote it, without the names that have been forgotten. If it has none, the copy is exact.
func (f Format) Blank(w io.Writer, file io.Reader, forgotten Forgotten) error {
	if f == Parquet {
		return blankParquet(w, file, forgotten)
	}
	return blankCSV(w, file, forgotten)
}

// blankCSV cuts the cells out of the file's own bytes, since a writer might quote the others differently.
func blankCSV(w io.Writer, file io.Reader, forgotten Forgotten) error {
	var raw bytes.Buffer
	in, out := csv.NewReader(io.TeeReader(file, &raw)), bufio.NewWriter(w)
	in.ReuseRecord = true
	header, err := in.Read()
	device, name := slices.Index(header, "device"), slices.Index(header, "name")
	if err != nil {
		return err
	} else if device < 0 || name < 0 {
		return errNoNames
	}
	for line := raw.Next(int(in.InputOffset())); ; {
		if _, err := out.Write(line); err != nil {
			return err
		}
		from := in.InputOffset()
		record, err := in.Read()
		if err == io.EOF { // a connection that broke may wrap one
			return out.Flush()
		} else if err != nil {
			return err
		}
		line = raw.Next(int(in.InputOffset() - from))
		if blank, err := forgotten.of([]byte(record[device])); err != nil {
			return err
		} else if blank {
			_, column := in.FieldPos(name) // only numbers and the id come before it, so it is on the record's first line
			line = withoutCell(line, column-1)
		}
	}
}

func withoutCell(line []byte, start int) []byte {
	end := start
	for quoted := false; end < len(line) && (quoted || line[end] != ',' && line[end] != '\n'); end++ {
		quoted = quoted != (line[end] == '"')
	}
	return slices.Concat(line[:start], line[end:])
}

// blankParquet writes the file afresh if it must, since its pages are compressed, and its statistics have names too.
func blankParquet(w io.Writer, stored io.Reader, forgotten Forgotten) error {
	data, err := io.ReadAll(stored)
	if err != nil {
		return err
	}
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	device, hasDevice := file.Schema().Lookup("device")
	name, hasName := file.Schema().Lookup("name")
	if !hasDevice || !hasName {
		return errNoNames
	}
	var afresh bytes.Buffer
	out, changed := parquet.NewWriter(&afresh, append(optionsOf(file), file.Schema())...), false
	blanking := parquet.RowWriterFunc(func(rows []parquet.Row) (int, error) {
		for _, row := range rows {
			if blank, err := forgotten.of(row[device.ColumnIndex].ByteArray()); err != nil {
				return 0, err
			} else if blank && len(row[name.ColumnIndex].ByteArray()) > 0 {
				row[name.ColumnIndex], changed = parquet.ByteArrayValue([]byte{}).Level(0, name.MaxDefinitionLevel, name.ColumnIndex), true
			}
		}
		return out.WriteRows(rows)
	})
	for _, group := range file.RowGroups() {
		rows := group.Rows()
		_, err := parquet.CopyRows(blanking, rows)
		if err = errors.Join(err, rows.Close(), out.Flush()); err != nil {
			return err
		}
	}
	if err := out.Close(); err != nil {
		return err
	}
	if changed {
		data = afresh.Bytes()
	}
	_, err = w.Write(data)
	return err
}
