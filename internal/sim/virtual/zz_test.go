package virtual

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"prearm/internal/sim/scenario"
)

func TestZZ(t *testing.T) {
	for _, f := range strings.Fields(os.Getenv("F")) {
		t.Run(f, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(f)
			must(t, err)
			scale, _ := strconv.ParseFloat(os.Getenv("S"), 64)
			s = s.Scaled(scale)
			o := play(t, s, crash)
			var b strings.Builder
			o.Print(&b)
			total := s.Share().MW()
			se := o.Series
			for i := range se.Hz {
				r := se.Regions[0]
				fmt.Fprintf(&b, "@ %.2f hz %.2f deliverable %.1f inforce %.1f delivered %.1f reported %.1f borrowed %.1f | r0 %.1f %.1f %.1f\n", float64(i)*se.StepS, se.Hz[i], 100*se.Fleet.Deliverable[i]/total, 100*se.Fleet.InForce[i]/total, 100*se.Fleet.Delivered[i]/total, 100*se.Fleet.Reported[i]/total, 100*se.Fleet.Borrowed[i]/total, 100*r.Deliverable[i]/total, 100*r.InForce[i]/total, 100*r.Reported[i]/total)
			}
			os.WriteFile("/tmp/reserve/"+s.Name+".out", []byte(b.String()), 0o644)
			fmt.Printf("%s %+v broken %v\n", s.Name, o.Fleet, o.Broken())
			for _, d := range o.Dips {
				if d.Delivery != nil {
					fmt.Println("  dip", d.AtS, *d.Delivery*d.ReportedMW/total)
				}
			}
			for _, r := range o.Recoveries {
				fmt.Println("  back", r.ReportedMS)
			}
		})
	}
}

func TestZDump(t *testing.T) {
	id, _ := strconv.ParseUint(os.Getenv("ID"), 16, 64)
	_ = id
}
