#include "textflag.h"

// The lookups are within a register, so their time does not depend on the data.
// func addProductAVX2(sum, source *byte, byteCount int, table *multiplier)
TEXT ·addProductAVX2(SB), NOSPLIT, $0-32
	MOVQ           sum+0(FP), DI
	MOVQ           source+8(FP), SI
	MOVQ           byteCount+16(FP), CX
	MOVQ           table+24(FP), AX
	VBROADCASTI128 (AX), Y0
	VBROADCASTI128 16(AX), Y1
	MOVL           $0x0f, AX
	VMOVD          AX, X2
	VPBROADCASTB   X2, Y2
	XORL           AX, AX

next:
	VMOVDQU (SI)(AX*1), Y3
	VPSRLW  $4, Y3, Y4
	VPAND   Y2, Y3, Y3
	VPAND   Y2, Y4, Y4
	VPSHUFB Y3, Y0, Y3
	VPSHUFB Y4, Y1, Y4
	VPXOR   (DI)(AX*1), Y3, Y3
	VPXOR   Y4, Y3, Y3
	VMOVDQU Y3, (DI)(AX*1)
	ADDQ    $32, AX
	CMPQ    AX, CX
	JNE     next

	VZEROUPPER
	RET
