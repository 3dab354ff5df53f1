package main

import (
	"fmt"
	"testing"
)

// pricedRecord has a block of 10 kWh, at 7.1605 cents a watt-hour. Its money is read once after it, and then from every node.
func pricedRecord() *record {
	const (
		sums = `[{"region": "north", "product": "static", "currency": "EUR", "revenue": "716.05", "cut": "124.23", "homes": "591.82", "payable_wh": 10000}]`
		file = `payee,device,region,day,product,currency,amount,offered_wh,caveat,payable_wh,revenue,homes
home,0a,north,31,static,EUR,197.27,5000,,,,
home,0b,north,31,static,EUR,394.54,10000,,,,
home,0b,north,31,static,,,700,unpriced,,,
aggregator,,north,31,static,EUR,124.23,,,10000,716.05,591.82
rounding,,north,31,static,EUR,0.01,,,,,
`
	)
	r := madeUp()
	r.Priced, r.run.Changes = true, []runChange{{At: 20 * second}, {At: 80 * second}}
	for i, at := range []float64{120, 200, 201, 202, 203, 204} {
		tag := map[bool]string{true: final}[i > 0]
		r.answered(at, i%nodes, "months/2030-01", `{"revenue": `+sums+`, "revenue_days": `+sums+`, "revenue_totals": `+sums+`, "hours": [{"region": "north", "from": "2030-01-31T12:00:00Z", "pay_factor": 1}]}`)
		c := r.answered(at+0.2, i%nodes, "months/2030-01/earnings.csv", "")
		c.File, c.Tag = fmt.Sprint(i), tag
		r.files[c.File] = []byte(file)
		r.answered(at+0.4, i%nodes, "devices/0a/earnings/2030-01", `{"days": [{"region": "north", "day": "31", "product": "static", "currency": "EUR", "amount": "197.27"}]}`).Tag = tag
	}
	return r
}

func TestForgedMoney(t *testing.T) {
	const month, file, own = "GET months/*", "GET months/*/earnings.csv", "GET devices/*/earnings/*"
	halved := []string{"716.05", "358.03", "124.23", "62.12", "591.82", "295.91", "10000", "5000"}
	tryForged(t, pricedRecord, (*judge).money, []forged{
		{"a cent is lost", breach{149, "the payees' amounts are not the revenue"}, swap(file, 0, "0.01", "0.00")},
		{"an amount is a float", breach{149, "an amount is not an exact decimal"}, swap(file, 0, "197.27", "197.27000001")},
		{"the homes have a cent more", breach{149, "the cut and the homes' part are not the revenue"}, swap(month, 0, "591.82", "591.83")},
		{"the days are left out", breach{149, "a month's regions, days and totals differ"}, swap(month, 0, "revenue_days", "days")},
		{"no price is taken for nothing", breach{149, "a sale with no price has an amount"}, swap(file, 0, "static,,,700", "static,,0.00,700")},
		{"a thousandth more was payable", breach{150, "revenue is not what was payable, at its price"}, swap(month, 0, "10000", "10010")},
		{"the cut is 5 cents more", breach{150, "the cut is not the one that was set"}, swap(month, 0, "124.23", "124.28", "591.82", "591.77")},
		{"the price has another currency", breach{150, "a price is lost"}, swap(file, 200, "EUR", "SEK")},
		{"one home gets 20 cents of the other's", breach{151, "equal offers do not earn the same"}, swap(file, 0, "197.27", "197.47", "394.54", "394.34")},
		{"one is paid for both", breach{151, "a home is paid twice, or a device that offered nothing is"}, swap(file, 0, "0a", "0b")},
		{"a stranger is paid", breach{151, "a home is paid twice, or a device that offered nothing is"}, swap(file, 0, "0a", "0c")},
		{"a home's part goes to nobody", breach{151, "a home that had a share throughout has no earnings"}, swap(file, 0, "home,0a", "undivided,")},
		{"a cent moves after the faults", breach{152, "the same revenue is divided otherwise"}, swap(file, 200, "0.01", "0.00", "394.54", "394.55")},
		{"half of the revenue is gone after them", breach{152, "a past sale's revenue changed"}, swap(month, 200, halved...)},
		{"by a lower pay factor", breach{}, swap(month, 200, append(halved, `"pay_factor": 1`, `"pay_factor": 0.5`)...)},
		{"a home is told of a cent more", breach{152, "a home's own earnings are not those of the file"}, swap(own, 0, "197.27", "197.28")},
	})
}
