#include "textflag.h"

// func callClockGettime(function, clock uintptr, t *unix.Timespec, top *byte) int32
//
// The kernel's function follows C's convention, and runs on the stack that ends at top. Go does not preempt a goroutine,
// or move or scan its stack, while it is in assembly or in code that Go does not know. Signals have a stack of their own.
TEXT ·callClockGettime(SB), NOSPLIT, $0-36
	MOVQ function+0(FP), AX
	MOVQ clock+8(FP), DI
	MOVQ t+16(FP), SI
	MOVQ top+24(FP), BX
	MOVQ SP, R12 // which C preserves
	ANDQ $~15, BX
	MOVQ BX, SP
	CALL AX
	MOVQ R12, SP
	MOVL AX, ret+32(FP)
	RET
