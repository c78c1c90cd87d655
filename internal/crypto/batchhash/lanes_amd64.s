#include "textflag.h"

// Z0 to Z7 hold the state, Z8 to Z23 the last 16 message words, and Z24 to Z26 temporaries.

#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

#define ADD_BIG_SIGMA(r1, r2, r3, x, sum) \
	VPRORD $r1, x, Z24; VPRORD $r2, x, Z25; VPRORD $r3, x, Z26; \
	VPTERNLOGD XOR3, Z26, Z25, Z24; VPADDD Z24, sum, sum

#define ADD_SMALL_SIGMA(r1, r2, shift, x, sum) \
	VPRORD $r1, x, Z24; VPRORD $r2, x, Z25; VPSRLD $shift, x, Z26; \
	VPTERNLOGD XOR3, Z26, Z25, Z24; VPADDD Z24, sum, sum

#define ADD_LOGIC(function, x, y, z, sum) VMOVDQA32 x, Z24; VPTERNLOGD function, z, y, Z24; VPADDD Z24, sum, sum

#define ROUND(index, word, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(BX), word, Z24; VPADDD Z24, h, h; \
	ADD_LOGIC(CHOOSE, e, f, g, h); ADD_BIG_SIGMA(6, 11, 25, e, h); VPADDD h, d, d; \
	ADD_LOGIC(MAJORITY, a, b, c, h); ADD_BIG_SIGMA(2, 13, 22, a, h)

// LOAD and EXTEND both set w0 to the word of a round.
#define LOAD(index, w0, w1, w9, w14) VMOVDQU32 (64*index)(DX), w0
#define EXTEND(index, w0, w1, w9, w14) VPADDD w9, w0, w0; ADD_SMALL_SIGMA(7, 18, 3, w1, w0); ADD_SMALL_SIGMA(17, 19, 10, w14, w0)

#define SIXTEEN_ROUNDS(WORD) \
	WORD(0, Z8, Z9, Z17, Z22); ROUND(0, Z8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	WORD(1, Z9, Z10, Z18, Z23); ROUND(1, Z9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	WORD(2, Z10, Z11, Z19, Z8); ROUND(2, Z10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	WORD(3, Z11, Z12, Z20, Z9); ROUND(3, Z11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	WORD(4, Z12, Z13, Z21, Z10); ROUND(4, Z12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	WORD(5, Z13, Z14, Z22, Z11); ROUND(5, Z13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	WORD(6, Z14, Z15, Z23, Z12); ROUND(6, Z14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	WORD(7, Z15, Z16, Z8, Z13); ROUND(7, Z15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	WORD(8, Z16, Z17, Z9, Z14); ROUND(8, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	WORD(9, Z17, Z18, Z10, Z15); ROUND(9, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	WORD(10, Z18, Z19, Z11, Z16); ROUND(10, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	WORD(11, Z19, Z20, Z12, Z17); ROUND(11, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	WORD(12, Z20, Z21, Z13, Z18); ROUND(12, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	WORD(13, Z21, Z22, Z14, Z19); ROUND(13, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	WORD(14, Z22, Z23, Z15, Z20); ROUND(14, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	WORD(15, Z23, Z8, Z16, Z21); ROUND(15, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	ADDQ $64, BX

#define EACH_STATE_WORD(STEP) STEP(0, Z0); STEP(1, Z1); STEP(2, Z2); STEP(3, Z3); STEP(4, Z4); STEP(5, Z5); STEP(6, Z6); STEP(7, Z7)
#define LOAD_STATE(index, word) VMOVDQU32 (64*index)(SI), word
#define STORE_STATE(index, word) VPADDD (64*index)(SI), word, word; VMOVDQU32 word, (64*index)(DI)

// func compressLanes(next, previous *LaneDigests, block *LaneBlock)
TEXT ·compressLanes(SB), NOSPLIT, $0-24
	MOVQ next+0(FP), DI
	MOVQ previous+8(FP), SI
	MOVQ block+16(FP), DX
	LEAQ ·roundConstants(SB), BX
	EACH_STATE_WORD(LOAD_STATE)
	SIXTEEN_ROUNDS(LOAD)
	MOVL $3, CX

extended:
	SIXTEEN_ROUNDS(EXTEND)
	DECL CX
	JNZ  extended

	EACH_STATE_WORD(STORE_STATE)
	VZEROUPPER
	RET

DATA wordByteOrder<>+0(SB)/8, $0x0405060700010203
DATA wordByteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL wordByteOrder<>(SB), RODATA|NOPTR, $16

#define INSERT_ROW(lane, quarter, rows) MOVQ (8*lane+32*quarter)(SI), AX; VINSERTI32X4 $quarter, (AX)(CX*1), rows, rows

// LOAD_ROWS loads four words each of lane and of every fourth lane after it.
#define LOAD_ROWS(lane, rows) \
	MOVQ (8*lane)(SI), AX; VBROADCASTI32X4 (AX)(CX*1), rows; \
	INSERT_ROW(lane, 1, rows); INSERT_ROW(lane, 2, rows); INSERT_ROW(lane, 3, rows); VPSHUFB Z8, rows, rows

// func transposeBlocks(block *LaneBlock, sources *[LaneCount]*[64]byte)
TEXT ·transposeBlocks(SB), NOSPLIT, $0-16
	MOVQ            block+0(FP), DI
	MOVQ            sources+8(FP), SI
	VBROADCASTI32X4 wordByteOrder<>(SB), Z8
	XORL            CX, CX

fourWords:
	LOAD_ROWS(0, Z0); LOAD_ROWS(1, Z1); LOAD_ROWS(2, Z2); LOAD_ROWS(3, Z3)
	VPUNPCKLDQ  Z1, Z0, Z4; VPUNPCKHDQ Z1, Z0, Z5; VPUNPCKLDQ Z3, Z2, Z6; VPUNPCKHDQ Z3, Z2, Z7
	VPUNPCKLQDQ Z6, Z4, Z0; VPUNPCKHQDQ Z6, Z4, Z1; VPUNPCKLQDQ Z7, Z5, Z2; VPUNPCKHQDQ Z7, Z5, Z3
	VMOVDQU32   Z0, (DI); VMOVDQU32 Z1, 64(DI); VMOVDQU32 Z2, 128(DI); VMOVDQU32 Z3, 192(DI)
	ADDQ        $256, DI
	ADDQ        $16, CX
	CMPQ        CX, $64
	JNE         fourWords

	VZEROUPPER
	RET
