package virtual

import (
	"testing"

	"prearm/internal/sys/heap/heaptest"
)

func TestMain(m *testing.M) { heaptest.Main(m) }
