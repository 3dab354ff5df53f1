package cpu

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// takeSample returns the zero sample if the kernel does not say.
func takeSample() sample {
	var allowed unix.CPUSet
	own, known := used()
	if unix.SchedGetaffinity(0, &allowed) != nil || !known {
		return sample{}
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sample{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return sample{}
	}

	s := sample{available: own}
	for number, core := range stat.CPU {
		if !allowed.IsSet(int(number)) {
			continue
		}
		free := core.Idle + core.Iowait + core.Nice
		s.cores++
		s.available += seconds(free)
		s.idle += seconds(core.Idle + core.Iowait)
		s.total += seconds(free + core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal)
	}
	return s
}

// used returns the processor time of this process so far.
func used() (_ time.Duration, known bool) {
	var own unix.Rusage
	err := unix.Getrusage(unix.RUSAGE_SELF, &own)
	return time.Duration(own.Utime.Nano() + own.Stime.Nano()), err == nil
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
