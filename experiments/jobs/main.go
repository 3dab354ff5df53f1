// Jobs times an operator's jobs, through the command line, on five real nodes on this machine.
// The homes send reports through the gateways, but do not otherwise check in.
//
//	go run ./experiments/jobs -prearm ./prearm -homes 240000 -regions 5 -dips 7
//	go run ./experiments/jobs -prearm ./prearm -homes 240000 -regions 5 -dips 450 -stages month,pay,forget-earnings,pay
//	go run ./experiments/jobs -prearm ./prearm -homes 1200000 -regions 24 -cores 0-3 -stages storm,rest -storm-after 25s
//
// Each line has a job's seconds, and the processor seconds of the nodes and of the command.
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

var (
	program  = flag.String("prearm", "prearm", "the `PROGRAM` to time")
	homes    = flag.Int("homes", 240_000, "how many homes to enrol")
	regions  = flag.Int("regions", 5, "how many regions they are in")
	dips     = flag.Int("dips", 1, "how many dips they report, 20 s apart")
	revoked  = flag.Int("revoke", 1000, "how many of them to revoke")
	stages   = flag.String("stages", "rest,roster,list,statements,revoke,backup,increment,restart,refill,restore", "what to time after enrolling")
	cores    = flag.String("cores", "", "the `LIST` of cores for the nodes and the command, as taskset takes it; while the homes report they have all")
	hurry    = flag.Bool("hurry", false, "use all cores until the homes have reported")
	kept     = flag.String("keep", "", "the `DIR` to keep the cluster in; if it has one already, the stages go on with that")
	profiles = flag.String("profiles", "", "the `DIR` for each node's processor profile of each stage")

	stormAfter = flag.Duration("storm-after", 0, "how long the stage storm waits before it begins")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

func check(err error) { must(0, err) }

func main() {
	flag.Parse()
	*program = must(filepath.Abs(*program))
	if *profiles != "" {
		*profiles = must(filepath.Abs(*profiles))
		check(os.MkdirAll(*profiles, 0o755))
	}
	dir := *kept
	if dir == "" {
		dir = must(os.MkdirTemp("", "jobs"))
		defer os.RemoveAll(dir)
	}
	check(errors.Join(os.MkdirAll(dir, 0o700), os.Chdir(dir)))

	var c *cluster
	if _, err := os.Stat("credentials"); err == nil {
		confine(*cores)
		c = resume()
	} else {
		writeRoster("devices.csv", 0, *homes)
		confine(*cores)
		c, *stages = found(), "enrol,"+*stages
	}
	defer c.stop()
	if strings.Contains(*stages, "storm") {
		c.pairHomes()
	}
	if *hurry {
		confine(allCores, c.nodes[:]...)
	}
	all := map[string]func(){
		"enrol": func() { c.job("enrol", "device enroll devices.csv --out credentials") },
		"rest":  func() { c.timed("until the nodes rest", c.rest) }, // so that no other job is charged for the pair keys
		"list":  func() { c.job("list devices", "device list") },
		"storm": c.storm, "roster": c.roster, "statements": c.statements, "revoke": c.revoke,
		"backup": c.backup, "increment": c.increment, "restart": c.restart, "refill": c.refill, "restore": c.restore,
		"month": c.month, "pay": c.pay, "forget-earnings": c.forgetEarnings,
	}
	for stage := range strings.SplitSeq(strings.TrimSuffix(*stages, ","), ",") {
		if stage == "statements" {
			c.dip()
		}
		c.profile(stage, all[stage])
	}
}

func (c *cluster) roster() {
	c.job("status", "status")
	c.job("show a device", "device show home-7")
	c.job("a page of 100", "device list --limit 100")
	c.job("a page of 10,000", "device list --limit 10000")
	c.job("search", "device list home-77 --limit 100")
	c.job("list the newest", "device list --enrolled-since "+time.Now().UTC().Format(time.RFC3339))
	c.job("suspend", "device suspend home-8")
	c.job("availability", "availability")
}

// dip gives the cluster its events, and their reports.
func (c *cluster) dip() {
	check(c.run("clock trust wall --authority c/operator/authority.json"))
	first := time.Now().Truncate(time.Second).Add(time.Second)
	trace := []byte("seconds,hz\n")
	for tick := range 20**dips*20 + 100 {
		hz := 50.0
		if tick%400 >= 200 && tick%400 < 300 {
			hz = 49.6
		}
		trace = fmt.Appendf(trace, "%.2f,%g\n", float64(tick)/20, hz)
	}
	check(os.WriteFile("trace.csv", trace, 0o600))
	confine(allCores, c.nodes[:]...)
	// A report is not saved before its date, and a trace not before its end.
	time.Sleep(time.Until(first.Add(time.Duration(*dips)*dipsApart - 13*time.Second)))
	reports := make([]checkin.Report, *dips)
	for i := range reports {
		reports[i] = checkin.Report{Crossing: unit.FromTime(first.Add(time.Duration(i) * dipsApart)), Duration: 6 * time.Second}
	}
	c.timed("(the homes report)", func() error { return report(readHomes(*homes), reports) })
	confine(*cores, c.nodes[:]...)
	time.Sleep(time.Until(first.Add(time.Duration(*dips)*dipsApart - 4*time.Second)))
	check(c.run("meter import trace.csv --start " + first.Add(-10*time.Second).UTC().Format(time.RFC3339)))
}

func (c *cluster) statements() {
	c.job("settle", "settle 1")
	c.job("export CSV", "settle 1 --revision 1 --csv event.csv")
	c.job("export Parquet", "settle 1 --revision 1 --parquet event.parquet")
	if delivered := strings.Count(string(must(os.ReadFile("event.csv"))), ",delivered,"); delivered != *homes {
		log.Panicf("%d homes delivered, of %d", delivered, *homes)
	}
	for event := 2; event <= *dips; event++ {
		c.job(fmt.Sprint("settle and export ", event), fmt.Sprintf("settle %d --csv later.csv --series series-%[1]d.csv", event))
		check(os.Remove("later.csv"))
	}
	for home := range 3 {
		c.job("exclude one home", fmt.Sprintf("device exclude home-%d --event 1 --reason test", home))
	}
	c.job("close", "settle 1 --close --accept-gap test")
	c.job("strays", "strays")
}

func (c *cluster) revoke() {
	var ids []byte
	for _, h := range readHomes(*revoked) {
		ids = fmt.Appendln(ids, h.ID)
	}
	check(os.WriteFile("revoked", ids, 0o600))
	c.job(fmt.Sprint("revoke ", *revoked), "device revoke-list revoked --authority c/operator/authority.json")
}

func (c *cluster) backup() {
	c.job("backup", "backup backup")
	c.newestBackup = "backup"
}

// increment takes an incremental backup, and has one node restore its part of it.
func (c *cluster) increment() {
	c.job("incremental backup", "backup increment --since backup")
	c.newestBackup = "increment"
	fmt.Printf("it has %d MB, of %d\n", must(os.Stat("increment")).Size()/1e6, must(os.Stat("backup")).Size()/1e6)
	c.job("tickets", "restore increment --tickets --authority c/operator/authority.json --out tickets")
	c.job("restore one node", "restore-node increment --ticket tickets/n0/ticket.json --data tickets/n0/data")
	check(os.RemoveAll("tickets"))
}

const last = nodes - 1

func (c *cluster) restart() {
	c.nodes[last].Kill()
	time.Sleep(2 * time.Second)
	c.start(last)
	c.timed("restart", c.whole)
	c.printPeak(last)
}

func (c *cluster) refill() {
	c.nodes[last].Kill()
	check(os.RemoveAll(fmt.Sprintf("c/n%d/data", last)))
	time.Sleep(2 * time.Second)
	c.start(last)
	c.timed("refill", c.whole)
	c.printPeak(last)
}

// printPeak waits for a node that has just started to file its stubs, and prints the most memory that it has had.
func (c *cluster) printPeak(i int) {
	time.Sleep(6 * time.Second)
	fmt.Printf("it took at most %d MB\n", c.nodes[i].Usage().PeakRSS>>20)
}

func (c *cluster) restore() {
	for i, n := range c.nodes {
		n.Kill()
		check(os.RemoveAll(fmt.Sprint("c/n", i)))
	}
	c.job("restore", "restore "+c.newestBackup+" --authority c/operator/authority.json --out restored")
	c.root = "restored"
	for i := range nodes {
		c.start(i)
	}
	c.timed("start", c.whole)
	writeRoster("one.csv", *homes, 1)
	c.timed("until enrolment works", func() error { return retry(func() error { return c.run("device enroll one.csv --out one") }) })
	if before, err := os.ReadFile("event.csv"); err == nil {
		check(c.run("settle 1 --revision 1 --csv again.csv"))
		if !bytes.Equal(before, must(os.ReadFile("again.csv"))) {
			log.Panic("the restored cluster has another statement")
		}
	}
}
