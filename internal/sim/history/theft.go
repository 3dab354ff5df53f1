package history

// A Theft is what a stolen node sent in a run, as the thief itself recorded it. The checker needs it
// to tell the thief's messages from the cluster's, which a lane cannot do.
type Theft struct {
	// ShutOut is when the operator's command to replace the node returned.
	ShutOut  Time            `json:"shut_out"`
	Replies  []ForgedReply   `json:"replies"`
	Requests []ForgedRequest `json:"requests"`
}

// A ForgedReply is one that the thief sent to a home.
type ForgedReply struct {
	Device  uint64 `json:"device"`
	Request uint64 `json:"request"`
	Version uint64 `json:"version"` // of its grant, which is never zero
	// Restart, unless zero, is the boot count that it told the home to go on with.
	Restart uint32 `json:"restart,omitempty"`
}

// A ForgedRequest is one that the thief sent to the cluster in a home's name.
type ForgedRequest struct {
	Device uint64 `json:"device"`
	At     Time   `json:"at"`
}
