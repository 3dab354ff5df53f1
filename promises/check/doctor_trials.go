package main

// This file has the forgeries for the trials grow, links, products, site, standby and upkeep.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

func (f forger) editHomes(change func(*home)) {
	for id, h := range f.homes {
		own := *h
		own.replies = slices.Clone(h.replies)
		change(&own)
		f.forged.homes[id] = &own
	}
}

func (f forger) editAll(route string, change func(*Call)) {
	for _, c := range f.confirmed(route) {
		change(f.copies[c])
	}
}

func editLayout(change func(split *layout, all []layout)) func(*Call) {
	return func(c *Call) {
		all := decode[[]layout](c.Answer)
		change(&all[slices.IndexFunc(all, func(r layout) bool { return r.Name == splitRegion })], all)
		c.Answer, _ = json.Marshal(all)
	}
}

// misplace changes the region of a device wherever an answer has it.
func misplace(id string) func(*Call) {
	return func(c *Call) {
		if c.part(1) == id {
			replace(`"region":"[^"]+"`, `"region":"elsewhere"`)(c)
		}
	}
}

// firstMover returns a home that the scenario moved, and its region before and after.
func (f forger) firstMover() (id, from, to string) {
	m := f.run.Moves[slices.IndexFunc(f.run.Moves, func(m runMove) bool { return f.homes[idText(m.Device)] != nil })]
	return idText(m.Device), f.run.Regions[f.homes[idText(m.Device)].region].Name, f.run.Regions[m.Region].Name
}

// editRecord changes one device's row in every download. An empty row is dropped.
func (f forger) editRecord(id string, change func(row string) string) {
	f.editFiles(func(lines []string) []string {
		for i, line := range lines {
			if strings.Contains(line, id) {
				lines[i] = change(line)
			}
		}
		return lines
	})
}

// afterRestart returns the time in which the cluster must work again, after the first restart for which two others could vouch.
func (f forger) afterRestart() (from, to int64) {
	restart := f.run.Faults[slices.IndexFunc(f.run.Faults, func(o fault) bool { return o.vouched })]
	return restart.From, restart.Until + 3*settling
}

func (f forger) stallChanges() {
	from, to := f.afterRestart()
	for _, c := range f.calls {
		if c.Method != http.MethodGet && from < c.End && c.End < to {
			f.copies[c].Status = http.StatusServiceUnavailable
		}
	}
}

// exitWith changes how the last command of a name ended.
func (f forger) exitWith(name string, exit int) {
	f.forged.commands = slices.Clone(f.commands)
	for i, c := range slices.Backward(f.commands) {
		if c.Name == name {
			f.forged.commands[i].Exit = exit
			return
		}
	}
}

// editRestored changes every answer that the restored cluster gave on a route.
func (f forger) editRestored(route string, change func(*Call)) {
	f.forged.restored = nil
	for _, c := range f.restored {
		own := *c
		if c.route() == route {
			change(&own)
		}
		f.forged.restored = append(f.forged.restored, &own)
	}
}

func firstOf([]json.RawMessage) int { return 0 }

var ownForgeries = map[string][]forgery{
	"links": {
		{141, "a slow node is called unreachable", func(f forger) {
			f.edit("GET cluster", func(c *Call) {
				if f.onSlowLink(c) {
					replace(`"reachable":true`, `"reachable":false`)(c)
				}
			})
		}},
		{141, "or raises that alarm", func(f forger) {
			f.edit("GET cluster", func(c *Call) {
				if f.onSlowLink(c) {
					replace(`^\{`, `{"code":"node_unreachable",`)(c)
				}
			})
		}},
		{148, "no node is called slow", func(f forger) {
			f.editAll("GET cluster", func(c *Call) { c.Answer = bytes.ReplaceAll(c.Answer, []byte(`"slow":`), []byte(`"other":`)) })
		}},
		{148, "or none raises the alarm", func(f forger) {
			f.editAll("GET cluster", func(c *Call) { c.Answer = bytes.ReplaceAll(c.Answer, []byte("node_slow"), []byte("other")) })
		}},
		{148, "a node is called slow before any is", func(f forger) {
			replace(`"reachable":true`, `"reachable":true,"slow":"network"`)(f.copies[f.confirmed("GET cluster")[0]])
		}},
	},
	"grow": {
		{108, "the region never splits", func(f forger) {
			f.editAll("GET regions", editLayout(func(r *layout, _ []layout) { r.Shards = r.Shards[:1] }))
		}},
		{108, "one node gives the new shard another number", func(f forger) {
			f.edit("GET regions", editLayout(func(r *layout, _ []layout) { r.Shards[1].ID += 100 }))
		}},
		{108, "two regions get one shard", func(f forger) {
			f.editAll("GET regions", editLayout(func(_ *layout, all []layout) { all[0].Shards[0].ID = all[1].Shards[0].ID }))
		}},
		{109, "the shards' parts come to a watt too much", func(f forger) {
			f.edit("GET regions", editLayout(func(r *layout, _ []layout) { r.Shards[0].Ordered++ }))
		}},
		{109, "no share shifts", func(f forger) {
			f.edit("GET regions", editLayout(func(r *layout, _ []layout) {
				r.Shards[0].Ordered, r.Shards[1].Ordered = r.Shards[0].Ordered+r.Shards[1].Ordered, 0
			}))
		}},
		{110, "one node has lost a new region", func(f forger) { f.edit("GET regions", replace(`"reg-`, `"lost-`)) }},
		{110, "a retired region is back", func(f forger) { f.edit("GET regions", replace(`"retired":true`, `"retired":false`)) }},
		{110, "a region with a device is retired", func(f forger) { f.answer(http.StatusNoContent, refusedFor(occupied)) }},
		{110, "a new region refuses a device", func(f forger) {
			f.answer(http.StatusConflict, func(c *Call) bool { return c.route() == "POST devices" && bytes.Contains(c.Body, []byte("reg-")) })
		}},
		{111, "a move is never finished", func(f forger) { f.edit("GET moves", replace(`.+`, `[{"devices": ["0001"], "region": "east"}]`)) }},
		{111, "a moved home is back in its old region", func(f forger) {
			id, from, to := f.firstMover()
			f.edit("GET devices", replace(fmt.Sprintf(`("id":"%s"[^{]*"region":")%s`, id, to), "${1}"+from))
		}},
		{111, "a moved device is in no region that was asked for", func(f forger) {
			f.edit("GET devices/*", misplace(decode[move](f.confirmed("POST moves")[0].Body).Devices[0]))
		}},
		{38, "a moving home is in neither region's roster", func(f forger) {
			id, _, _ := f.firstMover()
			f.edit("GET devices", replace(id, "0000000000000000"))
		}},
		{131, "or in a filtered list", func(f forger) {
			id, _, _ := f.firstMover()
			f.edit("GET devices", func(c *Call) {
				if c.query("enrolled_since") != "" && decode[devicePage](c.Answer).Next == "" { // or it might be on a later page
					replace(id, "0000000000000000")(c)
				}
			})
		}},
		{112, "a home's earlier record moves with it", func(f forger) {
			id, from, to := f.firstMover()
			f.editRecord(id, func(row string) string { return strings.Replace(row, ","+from+",", ","+to+",", 1) })
		}},
		{112, "or its later record stays behind", func(f forger) {
			id, from, to := f.firstMover()
			f.editRecord(id, func(row string) string { return strings.Replace(row, ","+to+",", ","+from+",", 1) })
		}},
		{23, "a moved home has a record in both regions", func(f forger) {
			id, _, _ := f.firstMover()
			f.editRecord(id, func(row string) string { return row + row })
		}},
		{23, "or in neither", func(f forger) {
			id, _, _ := f.firstMover()
			f.editRecord(id, func(string) string { return "" })
		}},
		{23, "homes have records from before they were enrolled", func(f forger) { f.editHomes(func(h *home) { h.joined = never }) }},
	},
	"rescue": rescueForgeries,
	"products": {
		{140, "two regions' shares are in no contract, though their sum is", func(f forger) {
			f.edit("GET capacity", replace(`("name":"north".*?"share_w":)800000(.*?"share_w":)1000000`, "${1}900000${2}900000"))
		}},
		{140, "the fleet's share is not its regions'", func(f forger) { f.edit("GET capacity", replace(`"share_w":`, `"share_w":1`)) }},
		{133, "static plans are counted for another product", func(f forger) {
			f.editAll("GET capacity", func(c *Call) { c.Answer = bytes.ReplaceAll(c.Answer, []byte(`"static"`), []byte(`"nordic-ffr"`)) })
		}},
		{133, "plans are counted for the earlier product too", func(f forger) {
			f.edit("GET capacity", replace(`"name":"north",`, `"name":"north","armed_earlier_w":100000,`))
		}},
		{114, "FCR-D covers for static", func(f forger) {
			replace(`\}\s*$`, `,"loans":[{"lender":"east","borrower":"north","w":1}]}`)(f.copies[f.confirmed("GET capacity")[0]])
		}},
	},
	"site": {
		{119, "no change is confirmed after a third restart", forger.stallChanges},
		{52, "which promise 52 sees too", forger.stallChanges},
		{119, "one region gets no plan after it", func(f forger) {
			from, to := f.afterRestart()
			f.editHomes(func(h *home) {
				h.replies = slices.DeleteFunc(h.replies, func(r reply) bool { return h.region == 0 && from < r.at && r.at < to })
			})
		}},
		{19, "or none for a lease", func(f forger) {
			from, _ := f.afterRestart()
			f.editHomes(func(h *home) {
				h.replies = slices.DeleteFunc(h.replies, func(r reply) bool { return h.region == 0 && from < r.at && r.at < from+f.run.Lease })
			})
		}},
		{116, "a stand-down is forgotten", func(f forger) {
			p := f.pausesPlayed[0]
			f.edit("GET contract", func(c *Call) {
				if p.down+settling < c.Start && c.End < p.recalled && f.inTouch(c.Node, c.Start) { // at any other time either answer may be right
					replace(`"stood_down":\["\w+"\]`, `"stood_down":[]`)(c)
				}
			})
		}},
		{116, "standing down unsells a share", func(f forger) { f.edit("PUT contract/arming", replace(`"south":1000000`, `"south":0`)) }},
		{144, "a region that stands down owes nothing", func(f forger) {
			f.edit("GET capacity", replace(`("name":"south".*?"stood_down_w":)1000000`, "${1}0"))
		}},
		{144, "or the fleet is not short by it", func(f forger) {
			f.edit("GET capacity", func(c *Call) {
				if bytes.Contains(c.Answer, []byte(`"stood_down_w":1000000`)) {
					replace(`"shortfall_w":\d+`, `"shortfall_w":0`)(c)
				}
			})
		}},
		{117, "homes of a region that stood down keep a watt", func(f forger) {
			f.editHomes(func(h *home) {
				for i := range h.replies {
					h.replies[i].watts = max(h.replies[i].watts, 1)
				}
			})
		}},
		{117, "or their old plans, check-in after check-in", func(f forger) {
			f.editHomes(func(h *home) {
				for i := 1; i < len(h.replies); i++ {
					if r, before := &h.replies[i], h.replies[i-1]; r.watts < before.watts {
						r.watts, r.expires = before.watts, before.expires
					}
				}
			})
		}},
		{122, "or a watt of their fallbacks", func(f forger) {
			f.editHomes(func(h *home) {
				for i := range h.replies {
					h.replies[i].fallback++
				}
			})
		}},
		{14, "a region that stands down has fallbacks of a quarter of what it sold", func(f forger) {
			for _, c := range f.confirmed("GET capacity") {
				if f.soldWhileDown("south", c) > 0 {
					replace(`("name":"south".*?"fallbacks_w":)\d+`, "${1}250000")(f.copies[c])
				}
			}
		}},
	},
	"standby": {
		{59, "a shard with no majority is not called unknown", func(f forger) {
			f.editAll("GET capacity", func(c *Call) {
				c.Answer = bytes.ReplaceAll(c.Answer, []byte(`"unknown_shards":1`), []byte(`"unknown_shards":0`))
			})
		}},
		{120, "the south takes nothing over", func(f forger) { f.editAll("GET capacity", replace(`"armed_w":1[45]\d{5},`, `"armed_w":1010000,`)) }},
		{125, "telemetry calls that shard's region whole", func(f forger) { f.editAll("GET telemetry", replace(`"whole":false`, `"whole":true`)) }},
	},
	"upkeep": {
		{109, "the swap leaves a watt unordered", func(f forger) { f.edit("GET regions", replace(`"ordered_w":800000`, `"ordered_w":799999`)) }},
		{51, "or the shares are never read after it", func(f forger) {
			f.forged.calls = slices.DeleteFunc(f.forged.calls, func(c *Call) bool { return c.Tag == changeOver })
		}},
		{63, "a removed node has a seat again", func(f forger) { f.edit("GET cluster", replace(`"seats":\[\{"node":\d+`, `"seats":[{"node":6`)) }},
		{63, "a removed node runs on", func(f forger) { f.exitWith(removedNodeStarts, -1) }},
		{63, "a drain never ends", func(f forger) { f.editAll("DELETE nodes/node-6", func(c *Call) { c.Status = http.StatusConflict }) }},
		{64, "the last backup fails", func(f forger) { f.exitWith(backsUp, 1) }},
		{64, "the restored cluster never answers", func(f forger) { f.forged.restored = nil }},
		{64, "an enrolment is not restored", func(f forger) { f.editRestored("GET devices", replace(`"name":"op-00001`, `"name":"lost`)) }},
		{64, "a revoked device is restored as live", func(f forger) {
			f.editRestored("GET devices", func(c *Call) { c.Answer = bytes.ReplaceAll(c.Answer, []byte(`"revoked"`), []byte(`"new"`)) })
		}},
		{64, "a block is not restored", func(f forger) { f.editRestored("GET contract", replace(`"from":"20`, `"from":"21`)) }},
		{64, "a revoked token is restored", func(f forger) {
			f.editRestored("GET tokens", replace(`^\[`, fmt.Sprintf(`[{"name":%q},`, f.confirmed("DELETE tokens/*")[0].part(1))))
		}},
		{64, "an imported dip is not restored", func(f forger) { f.editRestored("GET events", without(firstOf)) }},
		{64, "an audit entry is not restored", func(f forger) { f.editRestored("GET audit", without(firstOf)) }},
		{64, "restored revisions have other records", func(f forger) {
			f.editRestored("GET events/*/statements/*/records.csv", func(c *Call) { c.File = "other" })
		}},
		{75, "a damaged backup restores", func(f forger) { f.exitWith(restoresDamaged, 0) }},
		{91, "an older token works after the restore", func(f forger) { f.editRestored("GET contract", func(c *Call) { c.Status = http.StatusOK }) }},
		{127, "the first backup's reports are not restored", func(f forger) { f.editRestored("GET devices/*/activations", without(firstOf)) }},
		{127, "a ticket opens another backup", func(f forger) { f.exitWith(usesOtherTicket, 0) }},
		{125, "telemetry has sold a watt more", func(f forger) { f.edit("GET telemetry", replace(`"sold_w":800000`, `"sold_w":800001`)) }},
		{125, "telemetry holds a tenth too much", func(f forger) { f.edit("GET telemetry", replace(`"held_w":8`, `"held_w":9`)) }},
		{125, "or too little", func(f forger) { f.edit("GET telemetry", replace(`"held_w":8`, `"held_w":7`)) }},
		{128, "a token raises a rating", func(f forger) { f.answer(http.StatusNoContent, refusedFor(raisesRating)) }},
		{130, "one home's energy is left out of the month's", func(f forger) {
			file := f.confirmed("GET months/*/energy.csv")[0].File
			f.files[file] = bytes.Join(slices.Delete(bytes.SplitAfter(f.files[file], []byte("\n")), 1, 2), nil)
		}},
		{129, "an event closes by itself", func(f forger) {
			f.edit("GET events", replace(`^\[`, `[{"id":99999,"start":"2100-01-01T00:00:00Z","state":"closed"},`))
		}},
	},
}
