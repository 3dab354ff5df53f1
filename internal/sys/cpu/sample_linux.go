package cpu

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// takeSample returns the zero sample if the kernel does not say.
func takeSample() sample {
	var allowed unix.CPUSet
	var own unix.Rusage
	if unix.SchedGetaffinity(0, &allowed) != nil || unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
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

	s := sample{available: time.Duration(own.Utime.Nano() + own.Stime.Nano())}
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

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
