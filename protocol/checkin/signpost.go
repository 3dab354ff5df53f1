package checkin

const optionSignpost optionTag = 40 // of a reply

func (a *Reply) appendSignpost(b []byte) []byte {
	if a.Signpost == "" {
		return b
	}
	return appendOption(b, optionSignpost, []byte(a.Signpost))
}
