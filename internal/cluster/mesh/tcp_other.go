//go:build !linux

package mesh

func rideOutLosses(int) {}
