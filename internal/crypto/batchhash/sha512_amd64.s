#include "textflag.h"
#include "rounds_amd64.h"

#define WORD_BYTES 8
#define ADD VPADDQ
#define ADD_BROADCAST VPADDQ.BCST
#define ROTATE VPRORQ
#define SHIFT VPSRLQ
#define ADD_BIG_SIGMA0(x, sum) ADD_BIG_SIGMA(28, 34, 39, x, sum)
#define ADD_BIG_SIGMA1(x, sum) ADD_BIG_SIGMA(14, 18, 41, x, sum)
#define ADD_SMALL_SIGMA0(x, sum) ADD_SMALL_SIGMA(1, 8, 7, x, sum)
#define ADD_SMALL_SIGMA1(x, sum) ADD_SMALL_SIGMA(19, 61, 6, x, sum)

// func compressWideLanes(next, previous *wideDigests, block *wideBlock)
TEXT ·compressWideLanes(SB), NOSPLIT, $0-24
	MOVQ next+0(FP), DI
	MOVQ previous+8(FP), SI
	MOVQ block+16(FP), DX
	LEAQ ·wideRoundConstants(SB), BX
	COMPRESS(80)
	RET
