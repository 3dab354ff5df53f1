package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestASpreadsheetsListOfDevicesIsReadOrItsFaultNamed(t *testing.T) {
	const header, right = "name,region,kind,rating_w,public_key", "a SE3 battery 11000;"
	for text, want := range map[string]string{
		"name;region;kind;rating_w;public_key\r\na;SE3;battery;11000,00;KEY\r\n":                         right,
		"name\tnote\tregion\tkind\trating_w\tpublic_key\na\t\tSE3\tbattery\t11000\tKEY":                  right,
		"\ufeff\"Name\",Region,Kind,Rating_W ,Public_Key\na,SE3,Battery,11000,KEY":                       right,
		header + ",remarks\na,SE3,battery,11000,KEY,installed":                                           right,
		header + "\na ,SE3,battery,11000.0,KEY\n,,,,\n":                                                  right,
		"sep=;\rHomes\r\rName;Region;Kind;Rating (W);Public key\ra;SE3;battery;11\u00a0000 W;KEY;\r  \r": right,
		header + "\na,SE3,battery,1.1000E+04,KEY":                                                        right,
		header + "\na,SE3,Water heater,3000,KEY":                                                         "a SE3 water_heater 3000;",
		"Homes\r\n" + header + "\r\na,SE3,battery,1.10E+04,KEY":                                          "refused:\n:3: rating_w \"1.10E+04\": give whole watts",
		"Homes\nname,region,kind,rating_kw,public_key":                                                   `:2: there is no column "rating_w": start the file with the header ` + header,
		"public_key,name,region,kind,rating_w,note\nKEY,a,SE3,battery,11000,,":                           right,
		"public_key,name,region,kind,fitted,rating_w\nKEY,a,SE3,battery,2027-01-12,11000,":               right,
		"public_key,name,region,kind,rating_w,note\nKEY,a,SE3,battery,110,000,":                          "refused:\n:2: wrong number of fields: this row has 7, and the header 6; put any that holds a ',' in quotes",
		header + "\na,SE3,battery,11.000,KEY":                                                            "refused:\n:2: rating_w \"11.000\": give whole watts",
		header + ",Name\na,SE3,battery,11000,KEY,b":                                                      `:1: column 6, "Name", is repeated: keep one`,
	} {
		var input csvInput
		var got strings.Builder
		err := input.read(strings.NewReader(strings.Replace(text, "KEY", strings.Repeat("3c", 32), 1)), applicantColumns, func(cells []string) error {
			a, err := parseApplicant(cells)
			if err == nil {
				fmt.Fprintf(&got, "%s %s %v %d;", a.Name, a.Region, a.Kind, a.Rating)
			}
			return err
		})
		if err == nil {
			err = input.badLinesError("refused")
		}
		if err != nil {
			got.WriteString(err.Error())
		}
		if got.String() != want {
			t.Errorf("%q: got %q, want %q", text, &got, want)
		}
	}
}
