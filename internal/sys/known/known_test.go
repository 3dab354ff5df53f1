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
