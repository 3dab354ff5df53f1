package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	if os.Getenv("BE_THE_CHECKER") != "" {
		main()
	}
	m.Run()
}

// A forger edits a copy of a stored history, in which every promise was kept.
type forger struct {
	*testing.T
	dir string
}

func (f forger) rewrite(pattern string, edit func(path string) []byte) {
	paths, _ := filepath.Glob(filepath.Join(f.dir, "history", pattern))
	if len(paths) == 0 {
		f.Fatalf("the history has no %s", pattern)
	}
	for _, path := range paths {
		if err := os.WriteFile(path, edit(path), 0o644); err != nil {
			f.Fatal(err)
		}
	}
}

func (f forger) table(pattern string, width int, edit func([][]int64) [][]int64) {
	f.rewrite(pattern, func(path string) []byte {
		var rows [][]int64
		readTable(path, width, func(row []int64) { rows = append(rows, slices.Clone(row)) })
		rows = edit(rows)
		text := binary.AppendUvarint(nil, uint64(len(rows)))
		for _, v := range slices.Concat(rows...) {
			text = binary.AppendUvarint(text, uint64(v))
		}
		return text
	})
}

func (f forger) statement(edit func([][]int64) [][]int64) {
	f.table("statement-000.bin", 4, edit)
}

func (f forger) notes(field int, change func(int64) int64) {
	f.table("notes-000.bin", notesWidth, column(1+field-baselineField, change))
}

// record gives the first home that delivered another outcome, count of reports and energy.
func (f forger) record(to ...int64) {
	f.statement(func(rows [][]int64) [][]int64 {
		copy(rows[slices.IndexFunc(rows, func(row []int64) bool { return row[1] == 3 })][1:], to)
		return rows
	})
}

func column(i int, change func(int64) int64) func([][]int64) [][]int64 {
	return func(rows [][]int64) [][]int64 {
		for _, row := range rows {
			row[i] = change(row[i])
		}
		return rows
	}
}

// actor edits one kind of record of the first home that delivered.
func (f forger) actor(kind byte, edit func(fields *[7]int64, last bool)) {
	f.home(func(r record) bool { return r.kind == power && r.f[1] > 0 }, func(own []record) {
		last := true
		for i := range slices.Backward(own) {
			if own[i].kind == kind {
				edit(&own[i].f, last)
				last = false
			}
		}
	})
}

// home edits the first home that has such a record.
func (f forger) home(has func(record) bool, edit func([]record)) {
	f.homes(func(devices [][]record) {
		edit(devices[slices.IndexFunc(devices, func(records []record) bool { return slices.ContainsFunc(records, has) })])
	})
}

// shrinkResponses leaves only the running responses in force. Each is then released, begins again under a plan of half its size, and gives as much as before.
func (f forger) shrinkResponses() {
	f.homes(func(devices [][]record) {
		for d, own := range devices {
			var again record
			for i := 0; i < len(own); i++ {
				switch r := &own[i]; {
				case r.kind == got:
					r.f[2] = 0
				case r.kind == began:
					again = *r
				case r.kind == power && r.f[0] > 0 && again.kind == began:
					again.at, again.f[1] = r.at, curve(again.f[1]).watts()/2<<6
					own, again = slices.Insert(own, i+1, record{kind: ended, at: r.at}, again), record{}
					i += 2
				}
			}
			devices[d] = own
		}
	})
}

func (f forger) homes(edit func(devices [][]record)) {
	f.rewrite("lane-0000-000.bin", func(path string) []byte {
		devices := readLane(path, 0)
		edit(devices)
		text, at := []byte("prearm lane 1\n"), int64(0)
		for place, records := range devices {
			for _, r := range records {
				if r.kind == closed && place < len(devices)-1 {
					continue
				}
				text = append(text, r.kind)
				for _, v := range append([]int64{r.at - at, int64(place)}, r.f[:fields[r.kind]]...) {
					text = binary.AppendVarint(text, v)
				}
				at = r.at
			}
		}
		return text
	})
}

func set(i int, to int64) func(*[7]int64, bool) { return func(f *[7]int64, _ bool) { f[i] = to } }

func document[T any](f forger, name string, edit func(*T)) {
	f.rewrite(name, func(path string) []byte {
		var v T
		readJSON(path, &v)
		edit(&v)
		text, _ := json.Marshal(v)
		return text
	})
}

// contracts gives the run a first contract and then, a time before its dip, a second. Their sizes are percentages of the true one.
func (f forger) contracts(first int64, firstDroop bool, ago, then int64, thenDroop bool) {
	document(f, "run.json", func(r *runFile) {
		c := change{At: r.Frequency[1].At - ago, Droop: thenDroop}
		c.Taken = c.At
		for i, region := range r.Regions {
			c.Shares, r.Regions[i].Share = append(c.Shares, region.Share*then/100), region.Share*first/100
		}
		r.Droop, r.Changes = firstDroop, []change{c}
	})
}

// confirmed adds a change whose lease, if counted from the request, would end a time before the run does. The old plans stay valid to the end.
func (f forger) confirmed(early, took, percent int64, droop bool) {
	f.contracts(100, false, 0, percent, droop)
	f.run(func(r *runFile) {
		c := &r.Changes[0]
		c.At = r.Duration - early - r.Lease
		c.Taken = c.At + took
	})
}

type forgery struct {
	name, says string // says is empty if the history must still pass
	forge      func(forger)
}

var forgeries = []forgery{
	{"untouched, but written again", "", func(f forger) {
		f.actor(sent, func(*[7]int64, bool) {})
		f.statement(slices.Clone)
		document(f, "run.json", func(*runFile) {})
		document(f, "calls.json", func(*[]call) {})
		document(f, "settlement.json", func(*settlementFile) {})
	}},
	{"one home delivers half", "act:", func(f forger) { f.actor(power, func(v *[7]int64, _ bool) { v[1] /= 2 }) }},
	{"one plan had expired", "lease:", func(f forger) { f.actor(got, set(3, 1000)) }},
	{"a fallback replaces a plan", "lease:", func(f forger) { f.actor(began, set(0, 0)) }},
	{"one answer is 2% up", "capacity:", func(f forger) {
		document(f, "calls.json", func(calls *[]call) {
			answered := slices.DeleteFunc(slices.Clone(*calls), func(c call) bool { return len(c.Regions) == 0 })
			region := &answered[len(answered)-1].Regions[0]
			region.Armed += region.Armed / 50
		})
	}},
	{"the fleet's figure is, and not its regions'", "capacity: the total", func(f forger) {
		document(f, "calls.json", func(calls *[]call) {
			for i, c := range *calls {
				for _, region := range c.Regions {
					(*calls)[i].Armed += region.Armed + region.Armed/50
				}
			}
		})
	}},
	{"operators are told the same", "", toOperators(func(*call) {})},
	{"or 2% more", "capacity:", toOperators(func(c *call) {
		for i, region := range c.Regions {
			c.Regions[i].Armed += region.Armed / 50
		}
	})},
	{"one acknowledgement goes back", "version:", func(f forger) { f.actor(sent, func(v *[7]int64, last bool) { v[1] *= count(!last) }) }},
	{"three disks lack one report", "saved:", func(f forger) {
		var lost []int64
		f.table("disk-000[012].bin", 2, func(rows [][]int64) [][]int64 {
			if lost == nil {
				lost = rows[0]
			}
			return slices.DeleteFunc(rows, func(row []int64) bool { return slices.Equal(row, lost) })
		})
	}},
	{"three nodes sync a second late", "saved:", func(f forger) {
		f.table("synced-000[012].bin", 3, column(2, func(t int64) int64 { return t + second }))
	}},
	{"a saved report is missing", "settlement:", func(f forger) { f.record(missing, 0, 0) }},
	{"a dated report is unplaced", "settlement:", func(f forger) { f.record(unplaced, 0, 0) }},
	{"though the event was imported", "settlement:", func(f forger) {
		f.record(unplaced, 0, 0)
		f.run(func(r *runFile) { r.Faults = []fault{{Do: "meter", From: r.Zero}} })
	}},
	{"a record is doubled", "settlement:", func(f forger) { f.statement(func(rows [][]int64) [][]int64 { return append(rows, rows[0]) }) }},
	{"a record is dropped", "settlement:", func(f forger) { f.statement(func(rows [][]int64) [][]int64 { return rows[1:] }) }},
	{"one record is paid 1 GJ", "settlement:", func(f forger) { f.record(3, 1, 1e12) }},
	{"the event is a second late", "settlement:", func(f forger) {
		document(f, "settlement.json", func(s *settlementFile) { s.Events[0].Start += 1000 })
	}},
	{"all are paid 3% less", "energy:", func(f forger) { f.statement(column(3, func(j int64) int64 { return j * 97 / 100 })) }},
	{"the fleet is scored 3% up", "score:", func(f forger) {
		document(f, "settlement.json", func(s *settlementFile) {
			for i, watts := range s.Events[0].Response.Watts {
				s.Events[0].Response.Watts[i] = watts * 103 / 100
			}
		})
	}},
	{"the contract was 5% less", "overshoot:", func(f forger) { f.contracts(95, false, 0, 95, false) }},
	{"responses pass for smaller ones", "overshoot: the plans in force", func(f forger) {
		f.contracts(90, false, 0, 90, false)
		f.shrinkResponses()
	}},
	{"one region had a tenth less, and another more", "region:", func(f forger) {
		document(f, "run.json", func(r *runFile) {
			tenth := r.Regions[0].Share / 10
			r.Regions[0].Share, r.Regions[1].Share = r.Regions[0].Share-tenth, r.Regions[1].Share+tenth
		})
	}},
	{"cars serve droop", "product:", func(f forger) { f.run(func(r *runFile) { r.Droop = true }) }},
	{"a responding home had opted out", "owner:", func(f forger) { f.actor(limited, set(0, 8)) }},
	{"a home was rated at 1 W", "envelope:", func(f forger) { f.actor(introduced, set(3, 1)) }},
	{"a lane is not closed", "unusable history:", func(f forger) {
		f.rewrite("lane-0000-000.bin", func(path string) []byte {
			text := readFile(path)
			return text[:bytes.LastIndexByte(text[:len(text)-2], closed)]
		})
	}},

	{"every baseline is a watt up", "baseline:", func(f forger) { f.notes(baselineField, func(w int64) int64 { return w + 1 }) }},
	{"a tenth of the assumed energy is called metered", "baseline:", func(f forger) { f.notes(assumedField, func(j int64) int64 { return j * 9 / 10 }) }},
	{"the notes are left out", "baseline:", func(f forger) { f.notes(notedField, func(int64) int64 { return 0 }) }},
	{"static plans last into a droop contract's first lease", "", func(f forger) { f.contracts(100, false, 0, 200, true) }},
	{"or pass their own contract, under the larger one's watts", "overshoot: the static plans in force", func(f forger) { f.contracts(95, false, 0, 200, true) }},
	{"or stay valid after that lease, while responses run", "overshoot: the valid static plans", func(f forger) { f.contracts(100, false, 115*second, 200, true) }},
	{"valid plans outlast a smaller contract's first lease", "overshoot: the valid plans", func(f forger) { f.contracts(100, false, 115*second, 90, false) }},
	{"static plans last until a lease after the confirmation", "", func(f forger) { f.confirmed(500*ms, 550*ms, 200, true) }},
	{"or 50 ms longer", "overshoot: the valid static plans", func(f forger) { f.confirmed(500*ms, 450*ms, 200, true) }},
	{"as do those of a larger share", "overshoot: the valid plans", func(f forger) { f.confirmed(500*ms, 450*ms, 90, false) }},
	{"a call that is confirmed at once gains nothing", "overshoot: the valid static plans", func(f forger) { f.confirmed(50*ms, 0, 200, true) }},
	{"a slow one gains a second", "", func(f forger) { f.confirmed(950*ms, 5*second, 200, true) }},
	{"and no more", "confirmed: a change was confirmed late, so the valid static plans", func(f forger) { f.confirmed(1050*ms, 5*second, 200, true) }},
	{"plans outlast even a late confirmation's lease", "overshoot: the valid static plans", func(f forger) { f.confirmed(2050*ms, 2*second, 200, true) }},
	{"a block gains nothing", "overshoot: the valid static plans", func(f forger) {
		f.run(func(r *runFile) { r.Lease = 10 * second })
		f.confirmed(50*ms, 0, 200, true)
		f.run(func(r *runFile) { r.Changes[0].Taken = 0 })
	}},
	{"static plans are granted between two droop contracts", "overshoot: the plans in force", func(f forger) { f.contracts(200, true, 0, 300, true) }},
}

func TestForgedHistories(t *testing.T) { tryForgeries(t, "testdata/history", forgeries) }

func tryForgeries(t *testing.T, history string, forgeries []forgery) {
	for _, forgery := range forgeries {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			said, err := judgeForged(t, history, forgery.forge)
			if (err == nil) != (forgery.says == "") || !strings.Contains("\n"+said, "\n"+forgery.says) {
				t.Errorf("want %q, but the checker ended with %v, and said:\n%s", forgery.says, err, said)
			}
		})
	}
}

func judgeForged(t *testing.T, history string, forge func(forger)) (string, error) {
	dir := t.TempDir()
	if err := os.CopyFS(filepath.Join(dir, "history"), os.DirFS(history)); err != nil {
		t.Fatal(err)
	}
	forge(forger{t, dir})
	checker := exec.Command(os.Args[0], dir)
	if answers := filepath.Join(dir, "answers.json"); exists(answers) {
		checker = exec.Command(os.Args[0], "-answers", answers, dir)
	}
	checker.Env = append(os.Environ(), "BE_THE_CHECKER=1")
	said, err := checker.CombinedOutput()
	return string(said), err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// toOperators gives the checker the history's calls again, edited, as the answers that operators got.
func toOperators(edit func(*call)) func(forger) {
	return func(f forger) {
		var calls []call
		readJSON(filepath.Join(f.dir, "history", "calls.json"), &calls)
		for i := range calls {
			edit(&calls[i])
		}
		text, _ := json.Marshal(calls)
		if err := os.WriteFile(filepath.Join(f.dir, "answers.json"), text, 0o644); err != nil {
			f.Fatal(err)
		}
	}
}
