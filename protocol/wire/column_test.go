package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestColumnsComeBackAndAreSmall(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		name     string
		draw     func() int64
		mostBits float64 // for each number
	}{
		{"zeros", func() int64 { return 0 }, 0.01},
		{"one in fifty", func() int64 { return dice.Int64N(50) / 49 * 1000 }, 0.5},
		{"within 500", func() int64 { return dice.Int64N(1000) - 500 }, 11.1},
		{"mostly small", func() int64 { return dice.Int64N(8) << (dice.IntN(100) / 99 * 40) }, 6.2},
		{"vast", func() int64 { return dice.Int64N(1<<63-2) - (1<<62 - 1) }, 65.5},
	} {
		for _, count := range []int{0, 1, 2, 7, 1000} {
			numbers := make([]int64, count)
			for i := range numbers {
				numbers[i] = c.draw()
			}
			encoded := Column(nil, numbers)
			r, got := NewReader(encoded), slices.Repeat([]int64{-1}, count)
			r.Column(got)
			if r.End() != nil || !slices.Equal(got, numbers) {
				t.Errorf("%s: %v came back as %v, %v", c.name, numbers, got, r.End())
			}
			if bits := float64(8*len(encoded)) / 1000; count == 1000 && bits > c.mostBits {
				t.Errorf("%s: a number takes %.2f bits", c.name, bits)
			}
		}
	}
}

func FuzzAColumnThatIsCutShortFails(f *testing.F) {
	f.Add(Column(nil, []int64{0, 0, 0, 0, 9, 0, 0, -3}))
	f.Add(Column(nil, []int64{1, 2, 3, 4, 5, 6, 7, 1 << 50}))
	f.Fuzz(func(t *testing.T, message []byte) {
		var numbers [8]int64
		whole := NewReader(message)
		whole.Column(numbers[:])
		if whole.End() != nil {
			return
		}
		short := NewReader(message[:len(message)-1])
		short.Column(numbers[:])
		if !short.Failed() {
			t.Errorf("%x was read without its last byte", message)
		}
	})
}
