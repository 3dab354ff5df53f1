package main

// unproved judges which homes are shown with reports that could not be proved (docs/guides/console.md).
// It waits for the last reads, since a saved report's parts may follow it, and the history does not show those.
func (j *judge) unproved() {
	for _, c := range j.stock("GET devices") {
		for _, d := range decode[devicePage](c.Answer).Devices {
			if h := j.homes[d.ID]; h != nil && !h.odd {
				j.check(139, !d.Unproved || h.waitsToSave(c), "a home whose reports are all saved is called unproved", "%s in %s", d.ID, j.name(c))
			}
		}
	}
}

// waitsToSave reports whether, at some time in a call, the home had sent a report and not been told that it was saved.
func (h *home) waitsToSave(c *Call) bool {
	for number, sent := range h.sent {
		if saved, ever := h.saved[number]; sent < c.End && (!ever || saved > c.Start) {
			return true
		}
	}
	return false
}
