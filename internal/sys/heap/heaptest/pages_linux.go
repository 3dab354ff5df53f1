package heaptest

import (
	"runtime"
	"syscall"
)

// adviseHugePages asks for huge pages under the next size bytes of the heap. Go has no setting
// for that, but the advice stays with the addresses of a slice that has been freed.
func adviseHugePages(size int) {
	_ = syscall.Madvise(make([]byte, size), syscall.MADV_HUGEPAGE) // a kernel may have none
	runtime.GC()
}
