// Package timetext reads the times that people write in files and flags.
package timetext

import (
	"errors"
	"strings"
	"time"
)

// Parse reads a date and a time of day with its zone, as in RFC 3339. A space may stand for the T, and the
// seconds may be left out. The zone may not: markets and their operators are in different ones.
func Parse(text string) (time.Time, error) {
	text = strings.ToUpper(strings.Replace(text, " ", "T", 1))
	for _, layout := range []string{"2006-1-2T15:04:05Z07:00", "2006-1-2T15:04Z07:00"} {
		if t, err := time.Parse(layout, text); err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New("write it as 2027-01-04T12:00:00Z or 2027-01-04T13:00:00+01:00, with its zone")
}
