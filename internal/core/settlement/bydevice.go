package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
)

// ByDevice returns each device's reports, once each. Each boot's are in order, and boots are in the order of saving.
func ByDevice(x *extract.Extract) map[checkin.DeviceID][]*filing.Filed {
	// Each report is chained to its device's next, so that all the lists can share one array.
	first, next := make(map[checkin.DeviceID]int32, len(x.Members)), make([]int32, len(x.Reports))
	for i := len(x.Reports) - 1; i >= 0; i-- {
		device := x.Reports[i].Device
		next[i], first[device] = first[device], int32(i)
	}
	reports, all := make(map[checkin.DeviceID][]*filing.Filed, len(first)), make([]*filing.Filed, 0, len(x.Reports))
	for device, i := range first {
		start := len(all)
		for all = append(all, &x.Reports[i]); next[i] != 0; i = next[i] {
			all = append(all, &x.Reports[next[i]])
		}
		reports[device] = withoutCopies(slices.Clip(all[start:]))
	}
	return reports
}

// inOrder reports whether a device's reports are all of one boot, and have rising numbers.
func inOrder(reports []*filing.Filed) bool {
	for i := 1; i < len(reports); i++ {
		if a, b := &reports[i-1].Report, &reports[i].Report; a.Nonce != b.Nonce || a.Number >= b.Number {
			return false
		}
	}
	return true
}

// withoutCopies keeps one form of each of a device's activations: the first that was saved, unless that is a
// checkpoint of a later one with no less energy. So whatever is saved later, a home is neither paid twice nor paid less.
// Boots go by the order of saving, since an old disk repeats numbers. [Placer.cameAfter] says where that is the order of time.
func withoutCopies(reports []*filing.Filed) []*filing.Filed {
	if inOrder(reports) {
		return reports
	}
	firstSaved := map[checkin.Nonce]int{}
	for i, f := range slices.Backward(reports) {
		firstSaved[f.Report.Nonce] = i
	}
	slices.SortStableFunc(reports, func(a, b *filing.Filed) int {
		return cmp.Or(cmp.Compare(firstSaved[a.Report.Nonce], firstSaved[b.Report.Nonce]), cmp.Compare(a.Report.Number, b.Report.Number))
	})
	kept, namesakes := reports[:0], 0 // kept[namesakes:] have the present ID. More than one is a thief's or a liar's work.
	for _, f := range reports {
		if len(kept) > 0 && kept[namesakes].Report.ID() != f.Report.ID() {
			namesakes = len(kept)
		}
		forms := kept[namesakes:]
		checkpoint := slices.IndexFunc(forms, func(earlier *filing.Filed) bool {
			return earlier.Report.Duration < f.Report.Duration && filing.Repeats(&earlier.Report, &f.Report)
		})
		switch {
		case slices.ContainsFunc(forms, func(earlier *filing.Filed) bool { return filing.Repeats(&f.Report, &earlier.Report) }):
		case checkpoint < 0:
			kept = append(kept, f)
		case f.Report.Energy >= forms[checkpoint].Report.Energy:
			forms[checkpoint] = f
		}
	}
	return kept
}
