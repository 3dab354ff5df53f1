package cli_test

import (
	"testing"

	"prearm/internal/cli/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }
