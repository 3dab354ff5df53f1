package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// pricesIn returns each row's price and why there are none, or the refusal.
func pricesIn(t *testing.T, text string, form priceForm) string {
	zone, err := time.LoadLocation("Europe/Stockholm")
	if err != nil {
		t.Fatal(err)
	}
	rows, file := resultsReader{zone: zone, regions: []string{"SE3"}, prices: form}, csvInput{name: "f"}
	if err = file.read(strings.NewReader(text), resultColumns, rows.take); err == nil {
		err = rows.refusal(&file, "refused")
	}
	if err != nil {
		return err.Error()
	}
	var prices []string
	for _, r := range rows.results {
		prices = append(prices, string(r.Price))
	}
	return fmt.Sprintf("%q %v", prices, rows.unpriced)
}

func TestAPriceIsTheSameHoweverItWasSaved(t *testing.T) {
	for _, text := range []string{
		"date,hour,region,mw,price,currency\n2030-01-09,1,SE3,1.5,1234.5,EUR",
		"date;hour;region;mw;Price (EUR/MW)\r\n2030-01-09;1;SE3;1,5;1234,50",
		"date;hour;region;mw;Pris;Valuta\n2030-01-09;1;SE3;1,5;1\u00a0234,5;eur",
		"date;hour;region;mw;€/MW\n2030-01-09;1;SE3;1,5;1.234,50",
		"date;hour;region;mw;Hinta\n2030-01-09;1;SE3;1,5; 1 234,50 € ",
		"date,hour,region,mw,price\n2030-01-09,1,SE3,1.5,\"€1,234.50\"",
		"date,hour,region,mw,price\n2030-01-09,1,SE3,1.5,EUR 1'234.5",
		"date\thour\tregion\tmw\tEUR/MW/h\n2030-01-09\t1\tSE3\t1.5\t1234.5000000000002",
		"date,hour,region,mw,Bid price (EUR),Marginal price (EUR),Revenue (EUR)\n2030-01-09,1,SE3,1.5,3,1234.5,1851.75",
		"date;hour;region;mw;Pris (\x80/MW)\r\n2030-01-09;1;SE3;1,5;1\xa0234,5",
		"date;hour;region;mw;Pris\r\n2030-01-09;1;SE3;1,5;1\xa0234,5\xa0\x80",
		"date,hour,region,mw,price\n2030-01-09,1,SE3,1.5,1234.5 EUR/MW",
		"date,hour,region,mw,price,price unit\n2030-01-09,1,SE3,1.5,1234.5,EUR/MW/h",
		"date,hour,region,mw,ClearingPriceEUR,Day-ahead price (EUR/MWh)\n2030-01-09,1,SE3,1.5,1234.5,85",
		"date,hour,region,mw,procurement_Price.amount,currency_Unit.name\n2030-01-09,1,SE3,1.5,1234.5,EUR",
	} {
		if got := pricesIn(t, text, priceForm{}); got != `["1234.5 EUR"] <nil>` {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

func TestAPriceThatIsInDoubtIsNeverGuessed(t *testing.T) {
	const one, block = "date,hour,region,mw,price\n2030-01-09,1,SE3,1,", "from,to,region,mw,EUR/MW\n2030-01-09 00:00,2030-01-09 04:00,SE3,1,10"
	const two = "date,hour,region,mw,price 1 EUR,price 2 EUR\n2030-01-09,1,SE3,1,1,2"
	for _, c := range []struct {
		text string
		form priceForm
		want string
	}{
		{one + "12", priceForm{}, `[""] no price is booked: on line 2, nothing says in which currency`},
		{one + "12 kr", priceForm{}, "--currency"},
		{one + "12 kr", priceForm{currency: "SEK"}, `["12 SEK"] <nil>`},
		{one + "12 kr", priceForm{currency: "EUR"}, "and so not in EUR"},
		{one + "12 €", priceForm{currency: "SEK"}, "on line 2, the price is said to be in EUR and in SEK"},
		{one + "12 ERU", priceForm{}, `"ERU" is no currency`},
		{one + "125:-", priceForm{currency: "SEK"}, `["125 SEK"] <nil>`},
		{one + "-3 EUR", priceForm{}, "nothing under 0"},
		{one + "-3 EUR", priceForm{skip: true}, `[""] <nil>`},
		{one + "3 EUR", priceForm{unkept: true}, `[""] no price is booked: the cluster keeps none yet`},
		{one + "1.2.3 EUR", priceForm{}, "such as 12.5"},
		{one + "\n2030-01-09,2,SE3,0,lost\n2030-01-09,3,SE3,1,0 EUR", priceForm{}, `["" "" "0 EUR"] <nil>`},
		{one + "1.234 EUR", priceForm{}, `["1.234 EUR"]`},
		{one + "\"1,234 EUR\"", priceForm{}, "decimals or thousands"},
		{one + "\"1,234 EUR\"\n2030-01-09,2,SE3,1,9.5 EUR", priceForm{}, `["1234 EUR" "9.5 EUR"]`},
		{"date;hour;region;mw;price\n2030-01-09;1;SE3;1;1,234 EUR", priceForm{}, `["1.234 EUR"]`},
		{"date;hour;region;mw;price\n2030-01-09;1;SE3;1;1.234 EUR", priceForm{}, "decimals or thousands"},
		{"date,hour,region,mw,EUR/kW\n2030-01-09,1,SE3,1,1", priceForm{}, "--price-column"},
		{"date,hour,region,mw,bid price EUR\n2030-01-09,1,SE3,1,1", priceForm{}, "--price-column"},
		{two, priceForm{}, "--price-column"},
		{two, priceForm{column: "Price 2 EUR"}, `["2 EUR"] <nil>`},
		{two, priceForm{column: "cost"}, "give the heading of just one"},
		{block, priceForm{}, "--price-per 1h, or --price-per row"},
		{"from,to,region,mw,EUR/MW\n2030-03-31 00:00,2030-03-31 04:00,SE3,1,12", priceForm{per: perRow}, `["4 EUR"] <nil>`},
		{"date,hour,region,mw,EUR/kW\n2030-01-09,1,SE3,1,1", priceForm{column: "EUR/kW"}, "in another unit"},
		{"date,hour,region,mw,Pris (\xf6re/MW)\n2030-01-09,1,SE3,1,1", priceForm{column: "Pris (öre/MW)", currency: "SEK"}, "in another unit"},
		{"date,hour,region,mw,EUR/MW/day\n2030-01-09,1,SE3,1,48", priceForm{column: "EUR/MW/day"}, "may not be for an hour"},
		{"date,hour,region,mw,EUR/MW/day\n2030-01-09,1,SE3,1,48", priceForm{column: "EUR/MW/day", per: 24 * time.Hour}, `["2 EUR"] <nil>`},
		{one + "1 EUR\n2030-01-09,1,SE3,2,", priceForm{}, "f:3: line 2 is for the same time, and two results add up only if each has a price: give both"},
		{one + "1 EUR\n2030-01-09,1,SE3,2,2 ERU", priceForm{}, `each has a price: on line 3, "ERU" is no currency`},
		{"date,hour,region,mw,prcie\n2030-01-09,1,SE3,1,1\n2030-01-09,1,SE3,2,2", priceForm{}, `none of the columns ["prcie"] is headed price`},
		{block, priceForm{per: 4 * time.Hour}, `["2.5 EUR"] <nil>`},
		{one + "1 EUR\n2030-01-09,1,SE3,1,2 EUR", priceForm{}, `["1 EUR" "2 EUR"] <nil>`},
		{one + "1 EUR\n2030-01-09,1,SE3,1,1 EUR", priceForm{}, "f:3: this row repeats line 2"},
		{"from,region,mw,price\n2030-10-27 02:00,SE3,1,1 EUR\n2030-10-27 02:00,SE3,1,1 EUR", priceForm{}, `["1 EUR" "1 EUR"] <nil>`},
		{"from,region,mw,price\n2030-10-27 02:00,SE3,1,1 EUR\n2030-10-27 02:00,SE3,2,1 EUR\n2030-10-27 02:00,SE3,3,1 EUR", priceForm{}, "this hour occurs twice"},
	} {
		if got := pricesIn(t, c.text, c.form); !strings.Contains(got, c.want) {
			t.Errorf("%q with %+v gives %s, want %s", c.text, c.form, got, c.want)
		}
	}
}

// The megawatts are sold whatever the price is, so they must be armed.
func TestAFileWhosePriceIsInDoubtBooksItsMegawattsAlone(t *testing.T) {
	for _, c := range [][2]string{
		{"price EUR", "-3"},
		{"price EUR", "(3)"},
		{"price EUR", "pending"},
		{"price EUR", "12%"},
		{"price EUR", "1.25E+01"},
		{"price", "€ -"},
		{"price", "3 kEUR"},
		{"price", "3 EUR/kW"},
		{"price,currency", "3,EUR/kW"},
		{"price EUR,currency", "3,kEUR"},
		{"price EUR,price unit", "3,EUR/kW"},
		{"Price (EUR/kW/hour)", "3"},
		{"EUR/kW price", "3"},
		{"Price (EUR ct/MW)", "3"},
		{"Price (p/MWh),currency", "3,GBP"},
		{"Pris (tkr/MW),valuta", "3,SEK"},
		{"Price (EUR/MW/day)", "3"},
		{"Price (EUR/MW/4h)", "3"},
		{"Price (EUR/MW/ISP)", "3"},
		{"Price per MW (EUR)", "3"},
		{"EUR/MW price", "3"},
		{"Day-ahead price (EUR/MWh)", "3"},
		{"Forecast price (EUR/MWh)", "3"},
		{"Min price (EUR/MWh)", "3"},
		{"FCR-D ned Pris (EUR/MWh)", "3"},
		{"Price ID,currency", "7781,EUR"},
		{"Enterprise,currency", "5566,EUR"},
		{"Price rule,currency", "marginal,EUR"},
		{"Price date,currency", "2030-01-08,EUR"},
	} {
		text := fmt.Sprintf("from,to,region,mw,%s\n2030-01-09 00:00,2030-01-09 04:00,SE3,1,%s", c[0], c[1])
		if got := pricesIn(t, text, priceForm{}); !strings.HasPrefix(got, `[""] no price is booked`) {
			t.Errorf("%q gives %s", c, got)
		}
	}
}
