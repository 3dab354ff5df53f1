#include "textflag.h"

// Each register holds one limb of eight numbers.

#define LOAD(p, a, b, c, d, e) \
	VMOVDQU64 (p), a; VMOVDQU64 64(p), b; VMOVDQU64 128(p), c; VMOVDQU64 192(p), d; VMOVDQU64 256(p), e

#define STORE(p, a, b, c, d, e) \
	VMOVDQU64 a, (p); VMOVDQU64 b, 64(p); VMOVDQU64 c, 128(p); VMOVDQU64 d, 192(p); VMOVDQU64 e, 256(p)

// CARRY brings limbs of under 2^61 to under 2^51 + 2^15. It overwrites Z0 to Z4.
#define CARRY(a, b, c, d, e) \
	VPBROADCASTQ numbers<>(SB), Z30; \
	VPSRLQ $51, a, Z0; VPSRLQ $51, b, Z1; VPSRLQ $51, c, Z2; VPSRLQ $51, d, Z3; VPSRLQ $51, e, Z4; \
	VPANDQ Z30, a, a; VPANDQ Z30, b, b; VPANDQ Z30, c, c; VPANDQ Z30, d, d; VPANDQ Z30, e, e; \
	VPADDQ Z0, b, b; VPADDQ Z1, c, c; VPADDQ Z2, d, d; VPADDQ Z3, e, e; \
	VPMADD52LUQ.BCST numbers<>+8(SB), Z4, a

#define ZERO(a, b, c) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c

#define TERM(x, y, low, high) VPMADD52LUQ x, y, low; VPMADD52HUQ x, y, high

// ROW adds the products of x and the limbs in Z5 to Z9 to five columns, whose low and high halves are kept apart.
#define ROW(x, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	TERM(x, Z5, l0, h0); TERM(x, Z6, l1, h1); TERM(x, Z7, l2, h2); TERM(x, Z8, l3, h3); TERM(x, Z9, l4, h4)

// JOIN adds a high half, which begins at bit 52, to the next column.
#define JOIN(high, column) VPADDQ high, high, high; VPADDQ high, column, column

// FOLD adds 19 times a column to the one that is 255 bits below.
#define FOLD(upper, column) \
	VPADDQ upper, column, column; VPSLLQ $4, upper, Z0; VPADDQ upper, upper, upper; \
	VPADDQ upper, column, column; VPADDQ Z0, column, column

// func mul(product, a, b *elements)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	ZERO(Z10, Z11, Z12); ZERO(Z13, Z14, Z15); ZERO(Z16, Z17, Z18)
	ZERO(Z20, Z21, Z22); ZERO(Z23, Z24, Z25); ZERO(Z26, Z27, Z28)
	ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z20, Z21, Z22, Z23, Z24)
	ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z21, Z22, Z23, Z24, Z25)
	ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z22, Z23, Z24, Z25, Z26)
	ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z23, Z24, Z25, Z26, Z27)
	ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z24, Z25, Z26, Z27, Z28)
	JOIN(Z20, Z11); JOIN(Z21, Z12); JOIN(Z22, Z13); JOIN(Z23, Z14)
	JOIN(Z24, Z15); JOIN(Z25, Z16); JOIN(Z26, Z17); JOIN(Z27, Z18)
	VPADDQ Z28, Z28, Z19
	FOLD(Z15, Z10); FOLD(Z16, Z11); FOLD(Z17, Z12); FOLD(Z18, Z13); FOLD(Z19, Z14)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	MOVQ product+0(FP), AX
	STORE(AX, Z10, Z11, Z12, Z13, Z14)
	VZEROUPPER
	RET

// BOTH gives a limb of the sum, and of the difference plus twice the modulus, which is not negative.
#define BOTH(x, y, twice, s, d) VPADDQ x, y, s; VPADDQ.BCST numbers<>+twice(SB), x, d; VPSUBQ y, d, d

// func addSub(sum, difference, a, b *elements)
TEXT ·addSub(SB), NOSPLIT, $0-32
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	BOTH(Z0, Z5, 16, Z10, Z20); BOTH(Z1, Z6, 24, Z11, Z21); BOTH(Z2, Z7, 24, Z12, Z22)
	BOTH(Z3, Z8, 24, Z13, Z23); BOTH(Z4, Z9, 24, Z14, Z24)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	CARRY(Z20, Z21, Z22, Z23, Z24)
	MOVQ sum+0(FP), AX
	MOVQ difference+8(FP), BX
	STORE(AX, Z10, Z11, Z12, Z13, Z14)
	STORE(BX, Z20, Z21, Z22, Z23, Z24)
	VZEROUPPER
	RET

#define PICK(x, y, first, second) VPBLENDMQ y, x, K1, first; VPBLENDMQ x, y, K1, second

// func swap(a, b *elements, bit uint64)
TEXT ·swap(SB), NOSPLIT, $0-24
	MOVQ  a+0(FP), AX
	MOVQ  b+8(FP), BX
	MOVQ  bit+16(FP), CX
	NEGQ  CX
	KMOVW CX, K1
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	PICK(Z0, Z5, Z10, Z20); PICK(Z1, Z6, Z11, Z21); PICK(Z2, Z7, Z12, Z22); PICK(Z3, Z8, Z13, Z23); PICK(Z4, Z9, Z14, Z24)
	STORE(AX, Z10, Z11, Z12, Z13, Z14)
	STORE(BX, Z20, Z21, Z22, Z23, Z24)
	VZEROUPPER
	RET

DATA numbers<>+0(SB)/8, $0x7ffffffffffff  // a limb's mask
DATA numbers<>+8(SB)/8, $19
DATA numbers<>+16(SB)/8, $0xfffffffffffda // twice the modulus: its first limb,
DATA numbers<>+24(SB)/8, $0xffffffffffffe // and each of the others
GLOBL numbers<>(SB), RODATA|NOPTR, $32
