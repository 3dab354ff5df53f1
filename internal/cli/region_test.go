package cli

import "testing"

func TestAShardIsNamedByTheFirstDigitsOfAnID(t *testing.T) {
	for text, want := range map[string]string{
		"0012": "18", "000a": "10", "000A": "10", "0008": "8", "03ea": "1002", "18": "18", "0x10": "16", "1002c0ffee123456": "4098",
		"1002": "", "012": "", "00012": "", "0000": "", "0": "", "": "", "a": "", "70000": "",
	} {
		flag, got := regionAddCommand().Flags().Lookup("shard").Value, ""
		if flag.Set(text) == nil {
			got = flag.String()
		}
		if got != want {
			t.Errorf("%q is read as shard %q, want %q", text, got, want)
		}
	}
}
