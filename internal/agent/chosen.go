package agent

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"reflect"
	"strconv"
	"strings"
)

var errLimitsLost = errors.New("the limits that were set on the owner's page cannot be read, so the equipment is left alone: set them there again")

// chosenLimits are those that the owner has set on the page. Each stands until the agent's file gives another than InFile has.
type chosenLimits struct {
	Chosen Limits `json:"chosen"`
	InFile Limits `json:"in_file"`
}

// limits returns, for each limit, whichever was changed last: that of the agent's file, or that of the page.
func (f folder) limits(inFile Limits) (Limits, error) {
	var kept chosenLimits
	switch text, err := os.ReadFile(f.path(limitsFile)); {
	case errors.Is(err, fs.ErrNotExist):
		return inFile, nil
	case err != nil || json.Unmarshal(text, &kept) != nil:
		return inFile, errLimitsLost
	case !reflect.DeepEqual(kept.InFile, inFile):
		kept = chosenLimits{InFile: inFile, Chosen: Limits{
			ReservePercent: latest(kept.Chosen.ReservePercent, kept.InFile.ReservePercent, inFile.ReservePercent),
			LendPercent:    latest(kept.Chosen.LendPercent, kept.InFile.LendPercent, inFile.LendPercent),
			Continuous:     latest(kept.Chosen.Continuous, kept.InFile.Continuous, inFile.Continuous),
			MinCelsius:     latest(kept.Chosen.MinCelsius, kept.InFile.MinCelsius, inFile.MinCelsius),
			Departure:      latest(kept.Chosen.Departure, kept.InFile.Departure, inFile.Departure),
			NeedKWh:        latest(kept.Chosen.NeedKWh, kept.InFile.NeedKWh, inFile.NeedKWh),
		}}
		if kept.Chosen.check() != nil { // a departure and a need go together
			kept.Chosen.Departure, kept.Chosen.NeedKWh = inFile.Departure, inFile.NeedKWh
		}
		_ = f.keepChoice(limitsFile, kept) // or a choice would come back if the file were changed back
	}
	return kept.Chosen, nil
}

func latest[T any](chosen, wasInFile, inFile T) T {
	if reflect.DeepEqual(wasInFile, inFile) {
		return chosen
	}
	return inFile
}

// with returns the limits with a form's values. An empty value takes a limit away.
func (l Limits) with(form url.Values) (_ Limits, err error) {
	for key := range form {
		text := strings.TrimSpace(form.Get(key))
		var number float64
		if key != "departure" && text != "" {
			number, err = strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		}
		switch key {
		case "reserve_percent":
			l.ReservePercent, err = strconv.Atoi(cmp.Or(text, "0"))
		case "lend_percent":
			if l.LendPercent = nil; text != "" {
				l.LendPercent = new(int)
				*l.LendPercent, err = strconv.Atoi(text)
			}
		case "continuous":
			if l.Continuous, err = strconv.ParseBool(cmp.Or(text, "false")); err != nil {
				return l, fmt.Errorf("continuous %q: give true or false", text)
			}
		case "min_celsius":
			if l.MinCelsius = nil; text != "" {
				l.MinCelsius = &number
			}
		case "departure":
			l.Departure = text
		case "need_kwh":
			l.NeedKWh = number
		default:
			return l, fmt.Errorf("there is no limit %q: use reserve_percent, lend_percent, continuous, min_celsius, departure or need_kwh", key)
		}
		if err != nil {
			return l, fmt.Errorf("%s %q: give a number with no unit, and a whole one for a percentage", key, text)
		}
	}
	return l, nil
}
