// Floor times a storm with everything taken out but its packets: five servers
// that echo, and devices that each make two exchanges of a check-in's size. It
// uses the product's sockets, and its cores as `sim run --node-cores 4` does.
//
// On separate machines, run `floor -listen :PORT serve` on each server, until its
// input ends, and `floor -devices N -at TIME load IP:PORT...` on each host.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"prearm/internal/sys/udp"
)

const (
	servers, cores = 5, 4
	batch          = 128
	// The sizes of a report, an acknowledgement and a reply.
	reportSize, ackSize, replySize = 120, 85, 80
	// Devices release at their own sampling phase.
	spread = 50 * time.Millisecond
)

var (
	resend     = flag.Duration("resend", time.Second, "how long a device waits for a reply")
	packetRate = flag.Int("packet-rate", 0, "the most packets a second, in and out, of a server or a host")
)

// paced gives conn its part of the machine's packet rate.
func paced(conn udp.Conn, parts int) udp.Conn {
	if *packetRate == 0 {
		return conn
	}
	return pace(conn, *packetRate/parts)
}

func main() {
	devices := flag.Int("devices", 240_000, "the size of the fleet")
	listen := flag.String("listen", "127.0.0.1:0", "for serve: the address")
	at := flag.Int64("at", 0, "for load: the Unix time at which to begin")
	flag.Parse()
	switch flag.Arg(0) {
	case "serve":
		serve(*listen)
	case "load":
		load(*devices, flag.Args()[1:], time.Now().Add(max(200*time.Millisecond, time.Until(time.Unix(*at, 0)))))
	default:
		conduct(*devices)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func pinned(first, last int, args ...string) *exec.Cmd {
	cmd := exec.Command("taskset", append([]string{"-c", fmt.Sprint(first, "-", last), must(os.Executable())}, args...)...)
	cmd.Stderr = os.Stderr
	return cmd
}

func conduct(devices int) {
	args := []string{"-devices", fmt.Sprint(devices), "load"}
	var stops []func() time.Duration
	for i := range servers {
		cmd := pinned(i*cores, (i+1)*cores-1, "serve")
		in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
		must(0, cmd.Start())
		var addr string
		must(fmt.Fscanln(out, &addr))
		args = append(args, addr)
		stops = append(stops, func() (cpu time.Duration) {
			must(0, in.Close())
			must(fmt.Fscanln(out, &cpu))
			return cpu
		})
	}
	waits := must(pinned(servers*cores, runtime.NumCPU()-1, args...).Output())
	var cpu time.Duration
	for _, stop := range stops {
		cpu += stop()
	}
	fmt.Printf("floor: %.1f µs of server CPU a device, %s", float64(cpu.Microseconds())/float64(devices), waits)
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// serve reads before it answers, as a gateway does, so that no burst is dropped.
func serve(addr string) {
	conn := paced(must(udp.ListenWide(addr)), 1)
	queue := make(chan []udp.Packet, 1<<16)
	for range cores {
		go func() {
			for packets := range queue {
				conn.Send(packets)
				runtime.Gosched()
			}
		}()
	}
	go func() {
		in := udp.NewBatch(batch, reportSize)
		for {
			n := must(conn.Receive(in, time.Hour))
			out := udp.NewBatch(n, replySize)
			for i, p := range in[:n] {
				out[i] = udp.Packet{Data: append(out[i].Data, p.Data[:replySize]...), Addr: p.Addr}
			}
			if queue <- out; n < batch {
				time.Sleep(time.Millisecond) // or it would wake for every packet
			}
		}
	}()
	before := cpuTime()
	fmt.Println(conn.LocalAddr())
	must(io.Copy(io.Discard, os.Stdin))
	fmt.Println(int64(cpuTime() - before))
}

func load(devices int, addrs []string, start time.Time) {
	var gateways []netip.AddrPort
	for _, a := range addrs {
		gateways = append(gateways, netip.MustParseAddrPort(a))
	}
	lanes := max(runtime.NumCPU(), devices/5000) // so that each socket can buffer all its replies
	waits := make([]time.Duration, devices)
	var running sync.WaitGroup
	for mine := range slices.Chunk(waits, (devices+lanes-1)/lanes) {
		running.Go(func() { storm(paced(must(udp.Listen(":0")), lanes), mine, gateways, start) })
	}
	running.Wait()
	slices.Sort(waits)
	fmt.Printf("p50 %d ms, max %d ms, p99 %d ms\n", waits[devices/2].Milliseconds(), waits[devices-1].Milliseconds(), waits[devices*99/100].Milliseconds())
}

func storm(conn udp.Conn, waits []time.Duration, gateways []netip.AddrPort, start time.Time) {
	in, out := udp.NewBatch(batch, replySize), udp.NewBatch(len(waits)+2*batch, reportSize)
	steps, queued := make([]byte, len(waits)), 0
	send := func(device int) {
		data := out[queued].Data[:[]int{reportSize, ackSize}[steps[device]]]
		binary.BigEndian.PutUint32(data, uint32(device))
		data[4] = steps[device]
		out[queued] = udp.Packet{Data: data, Addr: gateways[device%len(gateways)]}
		queued++
	}
	release := func(device int) time.Time {
		return start.Add(spread * time.Duration(device) / time.Duration(len(waits)))
	}
	time.Sleep(time.Until(start))
	for released, left, again := 0, len(waits), start.Add(*resend); left > 0; {
		for now := time.Now(); released < len(waits) && queued < batch && !release(released).After(now); released++ {
			send(released)
		}
		if time.Now().After(again) {
			again = again.Add(*resend)
			for device, step := range steps[:released] {
				if step < 2 {
					send(device)
				}
			}
		}
		wait := time.Millisecond
		if queued > 0 {
			wait = 0
		}
		for _, p := range in[:must(conn.Receive(in, wait))] {
			device := int(binary.BigEndian.Uint32(p.Data))
			if p.Data[4] != steps[device] {
				continue
			}
			if steps[device]++; steps[device] == 1 {
				send(device)
			} else {
				waits[device], left = time.Since(release(device)), left-1
			}
		}
		conn.Send(out[:queued])
		queued = 0
		runtime.Gosched()
	}
}
