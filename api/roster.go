package api

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A CauseTotal is the devices that offer nothing for one cause.
type CauseTotal struct {
	Cause   string     `json:"cause"`
	Words   string     `json:"words"`
	Devices int        `json:"devices"`
	Rating  unit.Watts `json:"rating_w" doc:"The sum of their ratings."`
}

// CauseWords says each of a Device's causes as people would.
var CauseWords = map[string]string{
	"opted_out":       "opted out",
	"empty":           "battery or tank too low",
	"idle":            "drawing nothing",
	"needed":          "car must charge",
	"equipment_fault": "equipment silent or slow",
	"no_readings":     "no frequency readings",
	"export_limit":    "at its export limit",
	"controlled":      "something else is controlling the equipment",
	"settling":        "waiting for its equipment to settle",
	"over_rating":     "draws more than its rating",
	"unstated":        "no reason given",
	"never_heard":     "never checked in",
	"unheard":         "stopped checking in",
	"deaf":            "our replies do not reach it",
	"restarting":      "restarted, or just back",
	"false_response":  "sees a dip that is not there",
	"suspended":       "suspended by an operator",
	"unsuited":        "cannot serve this product",
	"old_agent":       "its agent must be upgraded for this product",
	"too_slow":        "too slow for this product",
}

// CauseWordsOn is CauseWords, in a fleet of the given side.
func CauseWordsOn(side plan.Side, cause string) string {
	if mirrored := highCauseWords[cause]; side == plan.High && mirrored != "" {
		return mirrored
	}
	return CauseWords[cause]
}

var highCauseWords = map[string]string{"empty": "battery too full", "export_limit": "at its import limit", "false_response": "sees a rise that is not there"}

// MaxEdited is the most devices in one DeviceEdit.
const MaxEdited = 1000

// A DeviceEdit changes what the roster says of some devices.
type DeviceEdit struct {
	Devices  []checkin.DeviceID `json:"devices" doc:"Up to 1,000; with a rating, just one."`
	Tags     *[]string          `json:"tags,omitempty" doc:"To replace their tags. One that repeats another, in either case, is left out."`
	TagsWere *[]string          `json:"tags_were,omitempty" doc:"The tags that you read. The answer is 409 if a device has been given others since."`
	Rating   unit.Watts         `json:"rating_w,omitempty" doc:"At most the highest that the device has had."`
}

// A Rating is the most that a device may be asked for.
type Rating struct {
	Rating unit.Watts `json:"rating_w"`
}

// validTag starts with a letter or a digit, for the same reason as validDeviceName.
var validTag = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN_.:/@=-]*$`)

// Check says what is wrong with an edit, whatever the roster holds.
func (e DeviceEdit) Check() error {
	switch {
	case len(e.Devices) == 0 || len(e.Devices) > MaxEdited:
		return fmt.Errorf("%d devices: edit 1 to %d at a time", len(e.Devices), MaxEdited)
	case e.Tags == nil && e.Rating == 0:
		return errors.New("that changes nothing: give tags, or a rating")
	case e.Rating != 0 && (e.Rating < MinRating || e.Rating > checkin.MaxWatts):
		return fmt.Errorf("a rating of %d W: use %d to %d", e.Rating, MinRating, checkin.MaxWatts)
	case e.Rating != 0 && len(e.Devices) > 1:
		return errors.New("rerate one device at a time")
	case e.Tags == nil:
		return nil
	}
	return CheckTags(*e.Tags)
}

// CheckTags says what is wrong with one device's tags.
func CheckTags(tags []string) error {
	for _, tag := range tags {
		if !validTag.MatchString(tag) {
			return fmt.Errorf("tag %.64q: use letters, digits and _ . : / @ = -, starting with a letter or digit", tag)
		}
	}
	if n := len(JoinTags(tags)); n > MaxTagBytes {
		return fmt.Errorf("the tags take %d bytes, with a space between each two: use %d at most", n, MaxTagBytes)
	}
	return nil
}

// MaxTagBytes bounds what [JoinTags] makes of one device's tags.
const MaxTagBytes = 128

// JoinTags keeps each tag as it was first written. A search ignores case, so two that differ only in that are one.
func JoinTags(tags []string) string {
	var kept []string
	seen := make(map[string]bool)
	for _, tag := range tags {
		if lower := strings.ToLower(tag); !seen[lower] {
			kept, seen[lower] = append(kept, tag), true
		}
	}
	return strings.Join(kept, " ")
}

// MaxRevocations is the most devices in one Revocations.
const MaxRevocations = 1000

// Revocations shut some devices out for good: all of them, or none.
type Revocations struct {
	Devices []Revocation `json:"devices" doc:"Up to 1,000."`
	Disown  bool         `json:"disown,omitempty" doc:"They were never this fleet's, so give their shares to others without waiting for their leases."`
}

// A Revocation names one of those devices.
type Revocation struct {
	Device    checkin.DeviceID `json:"device"`
	Signature string           `json:"signature,omitempty" doc:"The authority's revocation, as in the protocol, in hex. Without it the device is not told, and goes on following its fallback."`
}
