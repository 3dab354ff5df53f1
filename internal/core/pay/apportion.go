package pay

import "math/bits"

func total(figures []int64) (sum int64) {
	for _, f := range figures {
		sum += f
	}
	return sum
}

// apportion divides a whole by weights. The parts add up to it exactly, unless every weight is zero.
func apportion(whole int64, weights []int64) []int64 {
	parts, all := make([]int64, len(weights)), total(weights)
	var before, given int64
	for i, w := range weights {
		before += w
		parts[i] = portion(whole, before, all) - given
		given += parts[i]
	}
	return parts
}

// portion returns whole × part ÷ of, where the product may not fit in 64 bits.
func portion(whole, part, of int64) int64 {
	if whole <= 0 || part <= 0 || of <= 0 {
		return 0
	}
	high, low := bits.Mul64(uint64(whole), uint64(min(part, of)))
	quotient, _ := bits.Div64(high, low, uint64(of))
	return int64(quotient)
}
