#include "textflag.h"

// func Memory(from unsafe.Pointer, size uintptr)
TEXT ·Memory(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ size+8(FP), CX
line:
	PREFETCHT1 (AX)
	ADDQ $64, AX
	SUBQ $64, CX
	JGT  line
	RET
