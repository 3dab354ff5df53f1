package ladder

import (
	"crypto/ecdh"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

func init() {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA {
		secrets = allAtOnce
	}
}

// elements are eight numbers modulo 2²⁵⁵ - 19, in five limbs of 51 bits. A limb may be a little over, but is under 2⁵².
type elements [5][Lanes]uint64

const limbMask = 1<<51 - 1

//go:noescape
func mul(product, a, b *elements)

//go:noescape
func addSub(sum, difference, a, b *elements)

// swap exchanges a and b if bit is 1, in constant time.
//
//go:noescape
func swap(a, b *elements, bit uint64)

func constant(n uint64) (e elements) {
	for lane := range Lanes {
		e[0][lane] = n
	}
	return e
}

// allAtOnce is the Montgomery ladder of RFC 7748, with its names.
func allAtOnce(own *ecdh.PrivateKey, public *[Lanes][32]byte) (shared [Lanes][32]byte) {
	k := own.Bytes()
	k[0], k[31] = k[0]&248, k[31]&127|64
	var x1, z2, a, b, c, d, e, unused elements
	for lane := range public {
		x1.set(lane, public[lane])
	}
	x2, x3, z3, a24 := constant(1), x1, constant(1), constant(121665)
	var swapped uint64
	for t := 254; t >= 0; t-- {
		bit := uint64(k[t/8] >> (t % 8) & 1)
		swap(&x2, &x3, swapped^bit)
		swap(&z2, &z3, swapped^bit)
		swapped = bit // the last is 0, so no swap follows the loop
		addSub(&a, &b, &x2, &z2)
		addSub(&c, &d, &x3, &z3)
		mul(&d, &d, &a)
		mul(&c, &c, &b)
		mul(&a, &a, &a)
		mul(&b, &b, &b)
		addSub(&x3, &z3, &d, &c)
		addSub(&unused, &e, &a, &b)
		mul(&z3, &z3, &z3)
		mul(&z2, &a24, &e)
		mul(&x3, &x3, &x3)
		addSub(&z2, &unused, &a, &z2)
		mul(&z3, &z3, &x1)
		mul(&z2, &z2, &e)
		mul(&x2, &a, &b)
	}
	z2.invert()
	mul(&x2, &x2, &z2)
	for lane := range shared {
		shared[lane] = x2.bytes(lane)
	}
	return shared
}

// invert raises e to the power of 2²⁵⁵ - 21, whose bits are 250 ones and then 01011.
func (e *elements) invert() {
	power := func(exponent int) elements {
		p := *e
		for range exponent - 1 {
			mul(&p, &p, e)
		}
		return p
	}
	ones, last := power(0b11111), power(0b01011)
	*e = ones
	for digit := 1; digit <= 50; digit++ {
		for range 5 {
			mul(e, e, e)
		}
		if digit == 50 {
			ones = last
		}
		mul(e, e, &ones)
	}
}

func (e *elements) set(lane int, b [32]byte) {
	var padded [40]byte
	copy(padded[:], b[:])
	for i := range e {
		e[i][lane] = binary.LittleEndian.Uint64(padded[51*i/8:]) >> (51 * i % 8) & limbMask
	}
}

// bytes returns one number, fully reduced.
func (e *elements) bytes(lane int) [32]byte {
	over := uint64(19) // ends as 1 if the number is the modulus or more
	for i := range e {
		over = (e[i][lane] + over) >> 51
	}
	var padded [40]byte
	carry := 19 * over
	for i := range e {
		carry += e[i][lane]
		word := padded[51*i/8:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|carry&limbMask<<(51*i%8))
		carry >>= 51
	}
	return [32]byte(padded[:])
}
