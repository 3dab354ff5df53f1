//go:build !linux

package cpu

// takeSample returns the zero sample: only Linux is measured.
func takeSample() sample { return sample{} }
