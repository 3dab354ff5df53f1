package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api/client"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func operator() *client.Client {
	return must(client.New(must(client.LoadProfile("c/operator/profile.json"))))
}

func lastMonth() time.Time {
	now := time.Now().UTC()
	return time.Date(now.Year(), now.Month()-1, 1, 1, 0, 0, 0, time.UTC)
}

// month gives the cluster the events of last month, of which every other comes within a minute of the last, and settles them.
func (c *cluster) month() {
	first, trace := lastMonth(), []byte("seconds,hz\n")
	var reports []checkin.Report
	for i := range *dips {
		at := (time.Duration(i/2)*(27*24*time.Hour/time.Duration(*dips/2+1)) + time.Duration(i%2)*50*time.Second).Truncate(time.Second)
		for second := range 50 {
			hz := 50.0
			if 20 <= second && second < 25 {
				hz = 49.6
			}
			trace = fmt.Appendf(trace, "%.0f,%g\n", at.Seconds()+float64(second), hz)
		}
		// A home's reports may not outlast the time since its enrolment by over a minute, so these are cut short.
		reports = append(reports, checkin.Report{Crossing: unit.FromTime(first.Add(at + 20*time.Second)), Duration: 100 * time.Millisecond, EarlyEnd: true})
	}
	check(os.WriteFile("trace.csv", trace, 0o600))
	check(c.run("clock trust wall --authority c/operator/authority.json"))
	check(c.run("meter import trace.csv --start " + first.Format(time.RFC3339)))
	c.timed("(the homes report)", func() error { return report(readHomes(*homes), reports) })
	c.timed("settle the month", func() error {
		var settling errgroup.Group
		settling.SetLimit(nodes)
		for i, api := 0, operator(); i < *dips; i++ {
			settling.Go(func() error {
				_, err := api.At(i%nodes).Settle(context.Background(), uint64(i+1))
				return err
			})
		}
		return settling.Wait()
	})
}

func (c *cluster) forgetEarnings() {
	for i := range nodes {
		check(os.RemoveAll(fmt.Sprintf("c/n%d/data/earnings", i)))
	}
}

// pay checks every home's energy against what it reported.
func (c *cluster) pay() {
	month, api := lastMonth().Format("2006-01"), operator()
	c.timed("the month's page", func() error { return api.Call(context.Background(), "GET", "/v1/months/"+month+"?bare=true", nil, nil) })
	c.job("pay", "pay "+month+" --out pay")
	rows := bytes.Fields(must(os.ReadFile("pay/" + month + "-homes.csv")))[1:]
	for _, row := range rows {
		var want unit.Millijoules
		cells := bytes.Split(row, []byte(","))
		key := keyOf(string(cells[1]))
		for dip := range *dips {
			want += wattsOf(key, checkin.ReportNumber(dip+1)).For(100 * time.Millisecond)
		}
		if unit.FromJoules(must(strconv.ParseFloat(string(cells[5]), 64))) != want || len(rows) != *homes {
			log.Panicf("one of %d rows is %s, and should end in %v", len(rows), row, want)
		}
	}
	fmt.Printf("every home is right. The command took at most %d MB, and the nodes", c.peak>>20)
	for _, n := range c.nodes {
		fmt.Print(" ", n.Usage().PeakRSS>>20)
	}
	fmt.Println()
	check(os.RemoveAll("pay"))
}
