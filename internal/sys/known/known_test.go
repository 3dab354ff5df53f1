package known

import "testing"

func TestAMarkedTestThatFailsAsExpectedPasses(t *testing.T) {
	if Bug(t, "X1", "the symptom") {
		return
	}
	t.Fatal("the symptom")
}

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	if judge([]byte("the symptom"), false, "the symptom") == "" {
		t.Error("a test that passed was accepted")
	}
	if judge([]byte("something else"), true, "the symptom") == "" {
		t.Error("a test that failed for another reason was accepted")
	}
	if judge([]byte("the symptom\n"+Unmarked), true, "the symptom") == "" {
		t.Error("a mark hid a second failure")
	}
}

func TestAMarkWithASizeIsNotOutgrown(t *testing.T) {
	for said, accepted := range map[string]bool{
		"only 0.3 is left": true, "only 0.29 is left": false, "only 1e-06 is left": false, "only 0.4 is left\nonly 0.2 is left": false, "nothing is left": false,
	} {
		if wrong := judgeFigure([]byte(said), true, "only # is left", 0.3); (wrong == "") != accepted {
			t.Errorf("of %q it says %q", said, wrong)
		}
	}
}
