#include "textflag.h"

// func callClockGettime(function, clock uintptr, t *unix.Timespec) int32
//
// The kernel's function follows C's convention, and runs in this frame. It needs some tens of bytes, but a hardened
// kernel may touch a whole page below its stack pointer (go.dev/issue/20427). Go does not preempt a goroutine, or move its
// stack, while it is in assembly or in code that Go does not know.
TEXT ·callClockGettime(SB), 0, $4608-28
	MOVQ function+0(FP), AX
	MOVQ clock+8(FP), DI
	MOVQ t+16(FP), SI
	MOVQ SP, R12 // which C preserves
	LEAQ 4592(SP), BX
	ANDQ $~15, BX
	MOVQ BX, SP
	CALL AX
	MOVQ R12, SP
	MOVL AX, ret+24(FP)
	RET
