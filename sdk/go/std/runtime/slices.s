//go:build wasip1

#include "textflag.h"

// Driftwood finds these two functions by their first constants, which spell "dw:slice" and "dw:prmpt".
// Under any other host the first does nothing, and the second is never called.

// Driftwood puts the setting of its deadline in place of the constant and the two drops.
TEXT ·beginSlice(SB), NOSPLIT, $0-8
	I64Load steps+0(FP)
	I64Const $0x64773a736c696365
	Drop
	Drop
	RET

// The interrupted function has left its registers, 48 at most, where this frame now is. The collector
// takes whatever is in this frame and the one above it for a pointer.
//
//driftwood:replace preempt_wasm.s
TEXT ·asyncPreempt(SB), NOSPLIT, $392-0
	I64Const $0x64773a70726d7074
	// Code that has read this flag must not be interrupted until it has written its pointer.
	I64Const $runtime·writeBarrier(SB)
	// Nor must the scheduler's own goroutine, which has calls that cannot be unwound.
	I64Const $runtime·g0(SB)
	Drop
	Drop
	Drop

	// The return address.
	MOVD 392(SP), 0(SP)
	CALL ·sliceEnded(SB)
	RET
