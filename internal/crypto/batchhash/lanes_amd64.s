#include "textflag.h"
#include "rounds_amd64.h"

#define WORD_BYTES 4
#define ADD VPADDD
#define ADD_BROADCAST VPADDD.BCST
#define ROTATE VPRORD
#define SHIFT VPSRLD
#define ADD_BIG_SIGMA0(x, sum) ADD_BIG_SIGMA(2, 13, 22, x, sum)
#define ADD_BIG_SIGMA1(x, sum) ADD_BIG_SIGMA(6, 11, 25, x, sum)
#define ADD_SMALL_SIGMA0(x, sum) ADD_SMALL_SIGMA(7, 18, 3, x, sum)
#define ADD_SMALL_SIGMA1(x, sum) ADD_SMALL_SIGMA(17, 19, 10, x, sum)

#define RESET_STATE(index, word) LOAD_STATE(index, word); VPBROADCASTD (4*index)(BX), K1, word; VMOVDQU32 word, (64*index)(SI)

// func compressLanes(state *laneDigests, block *laneBlock, startMask uint16)
TEXT ·compressLanes(SB), NOSPLIT, $0-18
	MOVQ state+0(FP), DI
	MOVQ DI, SI
	MOVQ block+8(FP), DX
	MOVWLZX startMask+16(FP), AX
	KMOVW AX, K1
	LEAQ ·initialState(SB), BX
	EACH_STATE_WORD(RESET_STATE)
	LEAQ ·roundConstants(SB), BX
	COMPRESS(64)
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
