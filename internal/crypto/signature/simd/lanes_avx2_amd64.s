#include "textflag.h"
#include "dispatch_amd64.h"

#define LOAD_ROW_POINTERS \
	MOVQ 0(SI), AX;  \
	MOVQ 8(SI), BX;  \
	MOVQ 16(SI), CX; \
	MOVQ 24(SI), DX

// EACH_WORD_PAIR passes op the offset of every second word of a row.
#define EACH_WORD_PAIR(op) op(0); op(16); op(32); op(48); op(64); op(80); op(96); op(112); op(128); op(144)

#define GATHER(offset) \
	VMOVDQU     offset(AX), X0;         \
	VMOVDQU     offset(BX), X1;         \
	VINSERTI128 $1, offset(CX), Y0, Y0; \
	VINSERTI128 $1, offset(DX), Y1, Y1; \
	VPUNPCKLQDQ Y1, Y0, Y2;             \
	VPUNPCKHQDQ Y1, Y0, Y3;             \
	VMOVDQU     Y2, (8*offset)(DI);     \
	VMOVDQU     Y3, (8*offset+64)(DI)

TEXT gatherLanesAVX2(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), DI
	MOVQ rows+8(FP), SI
	LOAD_ROW_POINTERS
	EACH_WORD_PAIR(GATHER)
	VZEROUPPER
	RET

// Whole vectors are stored, since a processor completes one store per cycle of any size.
#define SCATTER(offset) \
	VMOVDQU     (8*offset)(DI), Y0;         \
	VMOVDQU     (8*offset+128)(DI), Y1;     \
	VPUNPCKLQDQ (8*offset+64)(DI), Y0, Y2;  \
	VPUNPCKHQDQ (8*offset+64)(DI), Y0, Y3;  \
	VPUNPCKLQDQ (8*offset+192)(DI), Y1, Y4; \
	VPUNPCKHQDQ (8*offset+192)(DI), Y1, Y5; \
	VINSERTI128 $1, X4, Y2, Y6;             \
	VINSERTI128 $1, X5, Y3, Y7;             \
	VPERM2I128  $0x31, Y4, Y2, Y8;          \
	VPERM2I128  $0x31, Y5, Y3, Y9;          \
	VMOVDQU     Y6, offset(AX);             \
	VMOVDQU     Y7, offset(BX);             \
	VMOVDQU     Y8, offset(CX);             \
	VMOVDQU     Y9, offset(DX)

TEXT scatterLanesAVX2(SB), NOSPLIT, $0-16
	MOVQ rows+0(FP), SI
	MOVQ first+8(FP), DI
	LOAD_ROW_POINTERS
	SCATTER(0)
	SCATTER(32)
	SCATTER(64)
	SCATTER(96)
	SCATTER(128)
	VZEROUPPER
	RET

// MATCH sets mask to the lanes of Y0 that equal the counter Y9, after incrementing it.
#define MATCH(index, mask) VPSUBQ Y10, Y9, Y9; VPCMPEQQ Y9, Y0, mask
#define SELECT(index, mask) VBLENDVPD mask, (32*index)(SI), Y0, Y0
#define EACH_INDEX(op) op(1, Y1); op(2, Y2); op(3, Y3); op(4, Y4); op(5, Y5); op(6, Y6); op(7, Y7); op(8, Y8)

TEXT selectLanesAVX2(SB), NOSPLIT, $0-24
	MOVQ     out+0(FP), DI
	MOVQ     table+8(FP), SI
	MOVQ     indexes+16(FP), DX
	VMOVDQU  (DX), Y0
	VPXOR    Y9, Y9, Y9
	VPCMPEQQ Y10, Y10, Y10
	EACH_INDEX(MATCH)
	XORL     AX, AX

loop:
	VMOVDQU (SI), Y0
	EACH_INDEX(SELECT)
	VMOVDQU Y0, (DI)(AX*1)
	ADDQ    $(9*32), SI
	ADDQ    $64, AX
	CMPQ    AX, $(3*ELEMENT_BYTES)
	JB      loop
	VZEROUPPER
	RET
