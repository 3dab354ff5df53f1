// Package heaptest gives a package's tests a heap on which they spend less processor. See journal/the-quick-run.md.
package heaptest

import (
	"runtime"
	"testing"
)

// room is how much more garbage may gather between collections. The tests' own heaps are small,
// so Go would otherwise collect many times a second.
const room = 256 << 20

// Main is the body of a TestMain.
func Main(m *testing.M) {
	ballast := make([]byte, room) // never touched, so it takes no memory
	adviseHugePages(2 * room)
	m.Run()
	runtime.KeepAlive(ballast)
}
