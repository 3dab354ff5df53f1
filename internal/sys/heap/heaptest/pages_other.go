//go:build !linux

package heaptest

func adviseHugePages(int) {}
