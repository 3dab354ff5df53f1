package settlement

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"prearm/protocol/checkin"
)

// uncommonPages counts the kinds of page in a file that fastparquet, for one, cannot read.
func uncommonPages(t *testing.T, text string) (n int) {
	file, err := parquet.OpenFile(strings.NewReader(text), int64(len(text)))
	if err != nil {
		t.Fatal(err)
	}
	for _, chunk := range file.Metadata().RowGroups[0].Columns {
		for _, pages := range chunk.MetaData.EncodingStats {
			if pages.PageType == format.DataPageV2 || !slices.Contains([]format.Encoding{format.Plain, format.RLEDictionary}, pages.Encoding) {
				n++
			}
		}
	}
	return n
}

func TestANewParquetFileHasOnlyWhatEveryReaderKnows(t *testing.T) {
	rows := slices.Repeat([]Row{{Device: checkin.DeviceID(1).String(), Name: "mill", Region: "north", Energy: new(1.5)}}, 9)
	text := string(export(t, Parquet, rows))
	if n := uncommonPages(t, text) + uncommonPages(t, blanked(t, Parquet, text, 1)); n > 0 {
		t.Errorf("it has %d uncommon kinds of page", n)
	}
	var earlier bytes.Buffer
	out := parquet.NewGenericWriter[Row](&earlier, commonOptions()...)
	if _, err := out.Write(rows); errors.Join(err, out.Close()) != nil {
		t.Fatal(err)
	}
	if before, after := uncommonPages(t, earlier.String()), uncommonPages(t, blanked(t, Parquet, earlier.String(), 1)); before == 0 || after != before {
		t.Errorf("an earlier release's file had %d, and has %d once a name is blanked", before, after)
	}
}
