package settlement

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"prearm/protocol/checkin"
)

func blanked(t *testing.T, f Format, file string, forgotten checkin.DeviceID) string {
	t.Helper()
	var out strings.Builder
	if err := f.Blank(&out, strings.NewReader(file), func(id checkin.DeviceID) (bool, error) { return id == forgotten, nil }); err != nil {
		t.Fatal(err)
	}
	if f.Blank(io.Discard, strings.NewReader(file), func(checkin.DeviceID) (bool, error) { return false, errors.New("no leader") }) == nil {
		t.Error("names were served that may have been forgotten")
	}
	return out.String()
}

func TestBlankingANameChangesNoOtherByteOfCSV(t *testing.T) {
	const file = "event,device,name,why\n1,0000000000000001,\"kept\",\"a\r\nb\"\n1,0000000000000002,%s,\"c\r\n,d\"\n1,0000000000000003,last,\n"
	for _, name := range []string{"mill", "", "\"Måns, \"\"upper\"\"\r\nmill\""} {
		stored := fmt.Sprintf(file, name)
		if got := blanked(t, CSV, stored, 2); got != fmt.Sprintf(file, "") || blanked(t, CSV, stored, 9) != stored {
			t.Errorf("%q becomes %q", stored, got)
		}
	}
}

func TestBlankingANameChangesNoOtherCellOfParquet(t *testing.T) {
	rows := make([]Row, 3000)
	for i := range rows {
		rows[i] = Row{Device: checkin.DeviceID(i + 1).String(), Name: fmt.Sprint("home-", i), Region: "north"}
		if i%2 == 0 {
			rows[i].Crossing, rows[i].Energy = 1.8e12, new(float64(i))
		}
	}
	rows[2000].Name = "zzz-mill" // the greatest, and so in the statistics
	var file bytes.Buffer
	out := parquet.NewGenericWriter[Row](&file, append(parquetOptions(), parquet.MaxRowsPerRowGroup(1500))...)
	if _, err := out.Write(rows); errors.Join(err, out.Close()) != nil {
		t.Fatal(err)
	}
	if blanked(t, Parquet, file.String(), 9000) != file.String() {
		t.Error("a file with no forgotten name has changed")
	}
	text := blanked(t, Parquet, file.String(), 2001)
	got, err := parquet.Read[Row](strings.NewReader(text), int64(len(text)))
	if rows[2000].Name = ""; err != nil || !reflect.DeepEqual(got, rows) || strings.Contains(text, "zzz-mill") {
		t.Fatalf("the rows differ, or the name is left: %v", err)
	}
	before, after := parquet.NewReader(bytes.NewReader(file.Bytes())).Schema(), parquet.NewReader(strings.NewReader(text)).Schema()
	if before.String() != after.String() {
		t.Errorf("the columns %v have become %v", before, after)
	}
}
