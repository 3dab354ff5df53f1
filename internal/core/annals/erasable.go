package annals

import (
	"maps"
	"slices"

	"prearm/internal/core/directive"
	"prearm/internal/core/filing"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A page is never changed, so it has no tags, which prearm device forget must erase, and no reports, which retention must.

// maxResaved bounds [Annals.Resaved], in bytes. A loss takes older ones as it does any other report, and they can be salvaged again.
const maxResaved = 1 << 20

// A Tagging is the devices whose tags in a shard are still those that one order gave them.
type Tagging struct {
	Place   directive.Place
	Tags    string
	Devices Devices
}

// Devices are in order, so each is stored in a few bytes.
type Devices []checkin.DeviceID

// MarshalText writes the steps between them in base64.
func (all Devices) MarshalText() ([]byte, error) {
	var last checkin.DeviceID
	return wire.Text(wire.List(nil, all, func(b []byte, id checkin.DeviceID) []byte {
		b, last = wire.Uint(b, id-last), id
		return b
	})), nil
}

// UnmarshalText reads what MarshalText wrote.
func (all *Devices) UnmarshalText(text []byte) error {
	var last checkin.DeviceID
	return wire.ReadText(text, func(r *wire.Reader) {
		*all = wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID {
			last += checkin.DeviceID(r.Uint())
			return last
		})
	})
}

// retag notes the tags that a fact gives. A shard that loses an order loses all later ones, so only each device's last is needed.
// A parcel ends no earlier tagging, since a shard that already has the device may ignore it.
func (a *Annals) retag(f *Fact, tags map[checkin.DeviceID]string) {
	if len(tags) == 0 {
		return
	}
	if f.Transfer == nil {
		a.untag(f.Shard, func(id checkin.DeviceID) bool { _, given := tags[id]; return given })
	}
	alike := make(map[string]Devices)
	for _, id := range slices.Sorted(maps.Keys(tags)) {
		alike[tags[id]] = append(alike[tags[id]], id)
	}
	delete(alike, "")
	for _, text := range slices.Sorted(maps.Keys(alike)) {
		if a.Tags == nil {
			a.Tags = make(map[shard.ID][]Tagging)
		}
		a.Tags[f.Shard] = append(a.Tags[f.Shard], Tagging{f.Place, text, alike[text]})
	}
}

func (a *Annals) untag(id shard.ID, picked func(checkin.DeviceID) bool) {
	own := a.Tags[id]
	for i := range own {
		own[i].Devices = slices.DeleteFunc(own[i].Devices, picked)
	}
	if own = slices.DeleteFunc(own, func(t Tagging) bool { return len(t.Devices) == 0 }); len(own) > 0 {
		a.Tags[id] = own
	} else {
		delete(a.Tags, id)
	}
}

func (a *Annals) keepResaved(f Fact) {
	a.Resaved = append(a.Resaved, f)
	for i, room := len(a.Resaved)-1, maxResaved; i >= 0; i-- {
		if room -= len(a.Resaved[i].Resave); room < 0 {
			a.Resaved = slices.Delete(a.Resaved, 0, i+1)
			break
		}
	}
}

// An Erasable is what a page lacks of one order.
type Erasable struct {
	tags   map[checkin.DeviceID]string
	resave filing.Resaving
}

func (e Erasable) restore(o directive.Order) directive.Order {
	o.Resave = e.resave
	return o.Tagged(e.tags, shard.Retag)
}

// ErasableOf returns those of a shard, by their places.
func (a *Annals) ErasableOf(id shard.ID) map[directive.Place]Erasable {
	all := make(map[directive.Place]Erasable)
	for _, t := range a.Tags[id] {
		if all[t.Place].tags == nil {
			all[t.Place] = Erasable{tags: make(map[checkin.DeviceID]string)}
		}
		for _, device := range t.Devices {
			all[t.Place].tags[device] = t.Tags
		}
	}
	for _, f := range a.Resaved {
		if f.Shard == id {
			all[f.Place] = Erasable{resave: f.Resave}
		}
	}
	return all
}
