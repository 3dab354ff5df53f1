package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"prearm/api/client"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// month gives the cluster the events of last month, of which every other comes within a minute of the last, and pays for them.
func (c *cluster) month() {
	now := time.Now().UTC()
	first := time.Date(now.Year(), now.Month()-1, 1, 1, 0, 0, 0, time.UTC)
	name, trace := first.Format("2006-01"), []byte("seconds,hz\n")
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
	c.timed("(the homes report)", func() error { return report(reports) })
	c.job("settle the month", "settle --all-before "+now.Format(time.RFC3339))
	c.pay("pay", name)
	api := must(client.New(must(client.LoadProfile("c/operator/profile.json"))))
	for range 3 {
		c.timed("the month's page", func() error { return api.Call(context.Background(), "GET", "/v1/months/"+name+"?bare=true", nil, nil) })
	}
	c.pay("pay again", name)

	c.nodes[0].Kill()
	time.Sleep(5 * time.Second)
	c.start(0)
	check(c.whole())
	c.pay("pay after a restart", name)
	for i := range nodes {
		check(os.RemoveAll(fmt.Sprintf("c/n%d/data/earnings", i)))
	}
	c.pay("pay with no earnings", name)
}

// pay checks every home's energy against what it reported.
func (c *cluster) pay(label, month string) {
	c.job(label, "pay "+month+" --out pay")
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
	fmt.Printf("every home is right, and the command took %d MB\n", c.peak>>20)
	check(os.RemoveAll("pay"))
}
