package apiserver_test

import (
	"testing"

	"prearm/internal/sys/heap/heaptest"
)

func TestMain(m *testing.M) { heaptest.Main(m) }
