package settlement

import (
	"bytes"
	"encoding/csv"
	"io"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/parquet-go/parquet-go"
)

// fullRow has another value in each column.
func fullRow() (row Row) {
	for i, fields := 0, reflect.ValueOf(&row).Elem(); i < fields.NumField(); i++ {
		switch field := fields.Field(i).Addr().Interface().(type) {
		case *string:
			*field = strconv.Itoa(i)
		case *int64:
			*field = int64(i)
		case **int64:
			*field = new(int64(-i))
		case **float64:
			*field = new(float64(i) + 0.125)
		}
	}
	return row
}

func TestEveryFieldOfARowReachesItsOwnColumn(t *testing.T) {
	rows := slices.Repeat([]Row{fullRow(), {}, {Share: new(int64(0)), Energy: new(0.0)}}, rowsAtOnce)
	file := export(t, Parquet, rows)
	read, err := parquet.Read[Row](bytes.NewReader(file), int64(len(file)))
	if diff := cmp.Diff(rows, read); err != nil || diff != "" {
		t.Errorf("%v (-written +read)\n%s", err, diff)
	}
	var line bytes.Buffer
	CSV.Encode(&line, rows[:1])
	if want := "0,1,2,3,4,5,6,7,8,-9,-10,-11,1970-01-01T00:00:00.012Z,-13,-14,-15,16.125,17.125,18,19.125,-20,-21,22.125,23\n"; line.String() != want {
		t.Errorf("got %q, want %q", &line, want)
	}
}

func TestAParquetRowThatIsCutShortIsRefused(t *testing.T) {
	var row bytes.Buffer
	Parquet.Encode(&row, []Row{fullRow()})
	for n := 1; n < row.Len(); n++ {
		if Parquet.NewTable(io.Discard).Decode(row.Bytes()[:n])() == nil {
			t.Errorf("%d bytes of %d were taken for a row", n, row.Len())
		}
	}
}

func FuzzTextIsQuotedAsTheLibraryWould(f *testing.F) {
	for _, text := range []string{"", "home-1", "a,b", `"a"`, " a", "a b", "a\r\nb", `\.`, "\u00a0a", "Åsa"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var cells csvCells
		var want bytes.Buffer
		cells.text(text)
		cells.text(text)
		err := csv.NewWriter(&want).WriteAll([][]string{{text, text}})
		if got := cells.endRow(); err != nil || string(got) != want.String() {
			t.Errorf("got %q, want %q (%v)", got, &want, err)
		}
	})
}
