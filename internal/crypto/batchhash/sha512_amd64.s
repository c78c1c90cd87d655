#include "textflag.h"

// Z0 to Z7 hold the state, Z8 to Z23 the last 16 message words, and Z24 to Z26 temporaries.

#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

#define ADD_BIG_SIGMA(r1, r2, r3, x, sum) \
	VPRORQ $r1, x, Z24; VPRORQ $r2, x, Z25; VPRORQ $r3, x, Z26; \
	VPTERNLOGD XOR3, Z26, Z25, Z24; VPADDQ Z24, sum, sum

#define ADD_SMALL_SIGMA(r1, r2, shift, x, sum) \
	VPRORQ $r1, x, Z24; VPRORQ $r2, x, Z25; VPSRLQ $shift, x, Z26; \
	VPTERNLOGD XOR3, Z26, Z25, Z24; VPADDQ Z24, sum, sum

#define ADD_LOGIC(function, x, y, z, sum) VMOVDQA32 x, Z24; VPTERNLOGD function, z, y, Z24; VPADDQ Z24, sum, sum

#define ROUND(index, word, a, b, c, d, e, f, g, h) \
	VPADDQ.BCST (8*index)(BX), word, Z24; VPADDQ Z24, h, h; \
	ADD_LOGIC(CHOOSE, e, f, g, h); ADD_BIG_SIGMA(14, 18, 41, e, h); VPADDQ h, d, d; \
	ADD_LOGIC(MAJORITY, a, b, c, h); ADD_BIG_SIGMA(28, 34, 39, a, h)

// LOAD and EXTEND both set w0 to the word of a round.
#define LOAD(index, w0, w1, w9, w14) VMOVDQU32 (64*index)(DX), w0
#define EXTEND(index, w0, w1, w9, w14) VPADDQ w9, w0, w0; ADD_SMALL_SIGMA(1, 8, 7, w1, w0); ADD_SMALL_SIGMA(19, 61, 6, w14, w0)

#define SIXTEEN_ROUNDS(NEXT) \
	NEXT(0, Z8, Z9, Z17, Z22); ROUND(0, Z8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	NEXT(1, Z9, Z10, Z18, Z23); ROUND(1, Z9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	NEXT(2, Z10, Z11, Z19, Z8); ROUND(2, Z10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	NEXT(3, Z11, Z12, Z20, Z9); ROUND(3, Z11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	NEXT(4, Z12, Z13, Z21, Z10); ROUND(4, Z12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	NEXT(5, Z13, Z14, Z22, Z11); ROUND(5, Z13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	NEXT(6, Z14, Z15, Z23, Z12); ROUND(6, Z14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	NEXT(7, Z15, Z16, Z8, Z13); ROUND(7, Z15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	NEXT(8, Z16, Z17, Z9, Z14); ROUND(8, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	NEXT(9, Z17, Z18, Z10, Z15); ROUND(9, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	NEXT(10, Z18, Z19, Z11, Z16); ROUND(10, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	NEXT(11, Z19, Z20, Z12, Z17); ROUND(11, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	NEXT(12, Z20, Z21, Z13, Z18); ROUND(12, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	NEXT(13, Z21, Z22, Z14, Z19); ROUND(13, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	NEXT(14, Z22, Z23, Z15, Z20); ROUND(14, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	NEXT(15, Z23, Z8, Z16, Z21); ROUND(15, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	ADDQ $128, BX

#define EACH_STATE_WORD(STEP) STEP(0, Z0); STEP(1, Z1); STEP(2, Z2); STEP(3, Z3); STEP(4, Z4); STEP(5, Z5); STEP(6, Z6); STEP(7, Z7)
#define LOAD_STATE(index, word) VMOVDQU32 (64*index)(SI), word
#define STORE_STATE(index, word) VPADDQ (64*index)(SI), word, word; VMOVDQU32 word, (64*index)(DI)

// func compressLanes(next, previous *laneDigests, block *laneBlock)
TEXT ·compressLanes(SB), NOSPLIT, $0-24
	MOVQ next+0(FP), DI
	MOVQ previous+8(FP), SI
	MOVQ block+16(FP), DX
	LEAQ ·wideRoundConstants(SB), BX
	EACH_STATE_WORD(LOAD_STATE)
	SIXTEEN_ROUNDS(LOAD)
	MOVL $4, CX

extended:
	SIXTEEN_ROUNDS(EXTEND)
	DECL CX
	JNZ  extended

	EACH_STATE_WORD(STORE_STATE)
	VZEROUPPER
	RET
