package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestARecordingIsReadAsItIsPublishedOrItsFaultNamed(t *testing.T) {
	const right = "<06-04 12:00:00 50><06-04 12:00:01 49.613>."
	t.Chdir(t.TempDir())
	for _, c := range []struct{ text, flags, want string }{
		{"t;hz\n2024-06-04 13:00:02,5+01:00;49,613", "", "<06-04 12:00:02.5 49.613>."},
		{"dtm,f\n2024-06-04 12:00:00,50\n2024-06-04 12:00:01,49.613", "--zone UTC", right},
		{"dtm,f\n2024-06-04 12:00:00,50", "", `:2: t "2024-06-04 12:00:00": write it with its zone, or name that with --zone`},
		{"dtm,f\r2024-06-04 13:00:00 +0100,50\r2024-06-04 12:00:01 UTC,49.613\r", "--zone Asia/Tokyo", right},
		{"DATE;TIME;FREQUENCY_[HZ]\r\n04.06.2024;14:00:00;50,000\r\n04.06.2024;14:00:01;49,613\r\n", "--zone Europe/Berlin", right},
		{"Frequency\n\nTime,Value\n2024-06-04 15:00:01.000,49.613\n2024-06-04 15:00:00.000,50", "--zone +03:00", right},
		{"DATE;FRÉQUENCE(en Hz);\n04/06/2024 14:00:00;50;\n04/06/2024 14:00:01;49,613;", "--zone Europe/Paris --dates day-first", right},
		{"t,hz\n6/4/2024 12:00:00 PM,50\n6/4/2024 12:00:01 PM,49.613", "--zone UTC --dates month-first", right},
		{"t,hz\n04/06/2024 12:00:00,50", "--zone UTC", "give --dates"},
		{"seconds;hz\n0;50\n0,2;0\n0,4;\n0,6;NaN\n1;49,613\n0;50", "--start 2024-06-04T12:00Z", "3 rows with no value, and 1 repeated row\n" + right},
		{"seconds,hz\n0,0\n1,50\n2,50\n1,49.9", "--start 2024-06-04", ":5: this is not after the sample before: line 3 has 50 Hz"},
		{"seconds,hz\n0,49.987\n1,49.", "--start 2024-06-04", ":3: the file seems to be cut short"},
		{"seconds,hz\n0,49.887\n1,49.8", "--start 2024-06-04", ":3: the file seems to be cut short"},
		{"seconds,hz\n0,49.887\n1,49.8\r\n", "--start 2024-06-04", "00:00:01 49.8>."},
		{"seconds,hz\n0,0", "--start 2024-06-04", "only gaps"},
		{"seconds,hz,flags\n0,49,613,", "--start 2024-06-04", ":2: wrong number of fields: this row has 4, and the header 3"},
		{"seconds,hz\n0,49,613", "--start 2024-06-04", ":2: wrong number of fields: this row has 3, and the header 2"},
		{"seconds,hz\n0,50", "", "give --start"},
		{"t,Nominal (Hz),Measured (Hz)\n2024-06-04T12:00Z,50,49", "", `both "Nominal (Hz)" and "Measured (Hz)"`},
		{"t,hz\n2024-10-27 02:59:59,50\n2024-10-27 02:00:00,49\n2024-10-27 02:59:59,48", "--zone Europe/Oslo", "<10-27 00:59:59 50><10-27 01:00:00 49><10-27 01:59:59 48>."},
		{"t,hz\n2024-10-27 01:59:59,50\n2024-10-27 02:00:00,49", "--zone Europe/Oslo", ":3: the clocks showed this time twice"},
		{"t,hz\n2024-03-31 02:30:00,50", "--zone Europe/Oslo", "skipped that time"},
		{"Time (UTC),hz\n2024-06-04 12:00:00,50\n2024-06-04 12:00:01,49.613", "--zone UTC", right},
		{"Time (UTC),hz\n2024-06-04 12:00:00,50", "--zone Europe/Oslo", ":1: the column \"Time (UTC)\" is not in Europe/Oslo"},
		{"t,UTC offset,hz\n2024-06-04 12:00:00,+02:00,50", "--zone UTC", "could change the times"},
		{"Dataset,MeasurementTime,Frequency\nFREQ,2024-06-04T12:00:00Z,50\nFREQ,2024-06-04T12:00:01Z,49.613", "", right},
		{"HDR,SYSTEM FREQUENCY DATA\nFREQ,20240604120000,50.000\nFREQ,20240604120001,49.613\nFTR,2", "--zone UTC", right},
		{"startTime;endTime;Taajuus - reaaliaikatieto\n2024-06-04T12:00:00.000Z;2024-06-04T12:00:01.000Z;50\n2024-06-04T12:00:01.000Z;2024-06-04T12:00:02.000Z;49.613", "", right},
		{"2024/06/04, 14:00:00,Frequ, 50.000\n2024/06/04, 14:00:01,Frequ, 49.613\n", "--zone Europe/Berlin", "from column 2, their dates from column 1 and the frequency from column 4, from line 1 on\n" + right},
		{"04.06.2024 13:59:59;0\n04.06.2024 14:00:00;50,000\n04.06.2024 14:00:01;49,613\n", "--zone Europe/Berlin", "1 row with no value, and 0 repeated rows\n" + right},
		{"Date;Heure;Fr\xe9quence\n;;Hz\n04/06/2024;14:00:00;50\n04/06/2024;14:00:01;49,613\nDonn\xe9es informatives", "--zone Europe/Paris --dates day-first", right},
		{"Time,Value\n2024-06-04 12:00:00,50\nTime,Value\n2024-06-04 12:00:01,49.613", "--zone UTC", "1 line with no figures, from line 3 on\n" + right},
		{"Datum Zeit;f [Hz]\n04.06.24 14:00:00;50\n04.06.24 14:00:01;49.613", "--zone Europe/Zurich --dates day-first", right},
		{"Datum Zeit;f [Hz]\n04.06.24 14:00:00;50", "--zone Europe/Zurich", "two digits"},
		{"Aika;Arvo\n4.6.2024 15.00.00;50\n4.6.2024 15.00.01;49,613", "--zone Europe/Helsinki", right},
		{"DateTime,InsAcPow,GridFreq\n20240604T120000.000,0.1,50\n20240604T120001.000,0.2,49.613", "--zone UTC", right},
		{"t,hz\n2024-06-04 14:00:00 CEST,50\n2024-06-04 13:00:01 BST,49.613", "", right},
		{"t,hz\n2024-06-04 14:00:00 CET,50", "", "--zone"},
		{"t,hz\n2024-06-04 12:00:00:000,50\n2024-06-04 12:00:01:000,49.613", "--zone UTC", right},
		{"seconds;Frequenz\n1717502400;50\n1717502401;49.613", "--start 1970-01-01T00:00:00Z", right},
		{"1717502400000,50\n1717502401000,49.613", "--zone Asia/Tokyo", right},
		{"1.717.502.400.000;50\n1 717 502 401;49,613", "", right},
		{"When,Reading,Note\n2024-06-04T12:00:00Z,50,\"two\nlines\"\n2024-06-04T12:00:01Z,49.613,", "", right},
		{"time,value\n1717502400.0,50\n1717502401000000000,49.613", "", right},
		{"seconds,hz\n1717502400,50", "--start 2024-06-04", "a Unix time, so leave out --start"},
		{"t,hz\n12,50", "", "for seconds since some moment, give --start"},
		{"t,hz\n1.7175E+09,50", "", "a spreadsheet has rounded this time"},
		{"t,hz\n45447.5,50", "", "a spreadsheet's number for a day"},
		{"When,Oslo,Bergen\n2024-06-04T12:00Z,50,49.9", "", `both "Oslo" and "Bergen" could be the column "hz"`},
		{"Received,Measured,hz\n2024-06-04T12:01Z,2024-06-04T12:00Z,50", "", `both "Received" and "Measured" could be the column "t"`},
		{"Time;Nominal;f50_EE\n2024-06-04T12:00Z;50;-19.5", "", "the deviation from nominal"},
		{"MeasuredAt (UTC),f\n2024-06-04 12:00:00,50", "--zone Europe/Oslo", "is not in Europe/Oslo"},
		{"When,Reading\n2024-06-04T12:00:00Z,50\n2024-06-04T12:00:01Z,4x.6\n2024-06-04T12:00:02Z,50", "", `:3: hz "4x.6"`},
		{`{"data":[{"measurementTime":"2024-06-04T12:00:00Z","frequency":50}]}`, "", "JSON"},
		{"t,ms,hz\n2024-06-04T12:00:00Z,900,50", "", "could change the times"},
	} {
		var form recordingForm
		var cmd cobra.Command
		form.addFlags(&cmd)
		if cmd.ParseFlags(strings.Fields(c.flags)) != nil || os.WriteFile("r.csv", []byte(c.text), 0o600) != nil {
			t.Fatal(c)
		}
		var got strings.Builder
		samples, err := form.read("r.csv", &got)
		for _, s := range samples {
			fmt.Fprintf(&got, "<%s %g>", s.Time.UTC().Format("01-02 15:04:05.9"), s.Hz)
		}
		if err != nil {
			got.WriteString(err.Error())
		}
		if !strings.Contains(got.String()+".", c.want) {
			t.Errorf("%q with %q: got %q, want %q", c.text, c.flags, &got, c.want)
		}
	}
}
