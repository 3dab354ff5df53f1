package wire

import (
	"math"
	"math/bits"
)

// A column packs many small numbers of one kind into a few bits each. It uses the Exp-Golomb code
// whose order suits those numbers best. A column that is mostly zeros stores only the other numbers,
// and the lengths of the runs of zeros between them.

// Column appends the numbers, but not their count. None may be math.MinInt64/2 or
// less, nor math.MaxInt64/2 or more.
func Column(b []byte, numbers []int64) []byte {
	count := 0
	for _, n := range numbers {
		if n != 0 {
			count++
		}
	}
	if 2*count >= len(numbers) {
		all := make([]uint64, len(numbers))
		for i, n := range numbers {
			all[i] = zigzag(n)
		}
		return appendCodes(Uint(b, len(all)), all)
	}
	runs, others := make([]uint64, 0, count), make([]uint64, 0, count)
	runStart := 0
	for i, n := range numbers {
		if n != 0 {
			runs = append(runs, uint64(i-runStart))
			others = append(others, zigzag(n)-1)
			runStart = i + 1
		}
	}
	return appendCodes(appendCodes(Uint(b, count), runs), others)
}

// Column reads what the function [Column] wrote. numbers must have the length that it had then.
func (r *Reader) Column(numbers []int64) {
	count := int(r.UpTo(uint64(len(numbers))))
	if count == len(numbers) {
		codes := r.codes(count)
		for i := range numbers {
			numbers[i] = unzigzag(codes.next())
		}
		return
	}
	clear(numbers)
	runs := r.codes(count)
	others := r.codes(count)
	for range count {
		run := runs.next()
		if run >= uint64(len(numbers)) {
			r.Fail()
			return
		}
		numbers[run] = unzigzag(others.next() + 1)
		numbers = numbers[run+1:]
	}
}

func zigzag(n int64) uint64   { return uint64(n<<1 ^ n>>63) }
func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// maxOrder is the highest order of code: the most low bits that are sent as they are.
const maxOrder = 62

// bestOrder returns about the order in which the numbers take the fewest bits.
func bestOrder(numbers []uint64) (best int) {
	var lengths [65]int
	longest := 0
	for _, n := range numbers {
		lengths[bits.Len64(n)]++
		longest = max(longest, bits.Len64(n))
	}
	least := math.MaxInt
	for order := range min(longest, maxOrder) + 1 {
		size := 0
		for length, count := range lengths[:longest+1] {
			size += count * (order + 1 + 2*max(length-order, 0))
		}
		if size < least {
			least = size
			best = order
		}
	}
	return best
}

// appendCodes appends an order, and then the numbers in the code of that order.
func appendCodes(b []byte, numbers []uint64) []byte {
	if len(numbers) == 0 {
		return b
	}
	order := bestOrder(numbers)
	w := bitWriter{bytes: make([]byte, 0, len(numbers)*(order+4)/8+1)}
	for _, n := range numbers {
		n += 1 << order
		width := bits.Len64(n) - 1
		w.write(0, width-order)
		w.write(1, 1)
		w.write(n, width)
	}
	w.write(0, 7) // fills the last byte
	return Bytes(Uint(b, order), w.bytes)
}

// A bitWriter fills bytes from their lowest bit.
type bitWriter struct {
	bytes []byte
	held  uint64
	count int // of the bits held, which is under 8 between calls
}

// write appends the lowest bits of n.
func (w *bitWriter) write(n uint64, width int) {
	if width > 32 {
		w.write(n, 32)
		w.write(n>>32, width-32)
		return
	}
	w.held |= n & (1<<width - 1) << w.count
	for w.count += width; w.count >= 8; w.count -= 8 {
		w.bytes = append(w.bytes, byte(w.held))
		w.held >>= 8
	}
}

// A codeReader reads what appendCodes wrote. Any fault fails the message.
type codeReader struct {
	message *Reader
	order   int
	bytes   []byte
	at      int // the index of the next byte
	held    uint64
	count   int // of the bits held
}

func (r *Reader) codes(count int) codeReader {
	if count == 0 {
		return codeReader{message: r}
	}
	return codeReader{message: r, order: int(r.UpTo(maxOrder)), bytes: r.Bytes()}
}

func (c *codeReader) next() uint64 {
	width := c.order
	for c.read(1) == 0 {
		width++
		if width > 63 || c.message.bad {
			c.message.Fail()
			return 0
		}
	}
	return (1<<width | c.read(width)) - 1<<c.order
}

func (c *codeReader) read(width int) uint64 {
	if width > 32 {
		low := c.read(32)
		return low | c.read(width-32)<<32
	}
	for ; c.count < width; c.count += 8 {
		if c.at == len(c.bytes) {
			c.message.Fail()
			return 0
		}
		c.held |= uint64(c.bytes[c.at]) << c.count
		c.at++
	}
	n := c.held & (1<<width - 1)
	c.held >>= width
	c.count -= width
	return n
}
