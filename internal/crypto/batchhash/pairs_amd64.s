#include "textflag.h"

#define WORDS(table, row, a, b, c, d) \
	DATA table+(16*row)(SB)/4, $a; DATA table+(16*row+4)(SB)/4, $b; \
	DATA table+(16*row+8)(SB)/4, $c; DATA table+(16*row+12)(SB)/4, $d

WORDS(·roundConstants, 0, 0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5)
WORDS(·roundConstants, 1, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5)
WORDS(·roundConstants, 2, 0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3)
WORDS(·roundConstants, 3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174)
WORDS(·roundConstants, 4, 0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc)
WORDS(·roundConstants, 5, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da)
WORDS(·roundConstants, 6, 0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7)
WORDS(·roundConstants, 7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967)
WORDS(·roundConstants, 8, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13)
WORDS(·roundConstants, 9, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85)
WORDS(·roundConstants, 10, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3)
WORDS(·roundConstants, 11, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070)
WORDS(·roundConstants, 12, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5)
WORDS(·roundConstants, 13, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3)
WORDS(·roundConstants, 14, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208)
WORDS(·roundConstants, 15, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2)
GLOBL ·roundConstants(SB), RODATA|NOPTR, $256

// PSHUFB masks that reverse the bytes of each word, and of the whole register.
WORDS(byteOrders<>, 0, 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
WORDS(byteOrders<>, 1, 0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203)
GLOBL byteOrders<>(SB), RODATA|NOPTR, $32

// The first message has its state in X1 and X2 and its last 16 words in X3 to X6.
// The second has them in X7 and X8 and in X9 to X12.

#define LOAD_WORDS(row, first, second) \
	MOVOU (16*row)(SI), first; PSHUFB X14, first; \
	MOVOU (16*row)(DI), second; PSHUFB X14, second

// EXTEND replaces the oldest four words, w0, with the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; MOVO w3, X13; PALIGNR $4, w2, X13; PADDL X13, w0; SHA256MSG2 w3, w0

#define FOUR_ROUNDS(row, abef, cdgh, words) \
	MOVOU (16*row)(BX), X0; PADDL words, X0; SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

#define ROUNDS(row, first, second) FOUR_ROUNDS(row, X1, X2, first); FOUR_ROUNDS(row, X7, X8, second)

#define SIXTEEN_EXTENDED_ROUNDS \
	ADDQ $64, BX; \
	EXTEND(X3, X4, X5, X6); EXTEND(X9, X10, X11, X12); ROUNDS(0, X3, X9); \
	EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9); ROUNDS(1, X4, X10); \
	EXTEND(X5, X6, X3, X4); EXTEND(X11, X12, X9, X10); ROUNDS(2, X5, X11); \
	EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11); ROUNDS(3, X6, X12)

#define ADD_SAVED(offset, state) MOVOU offset(SP), X13; PADDL X13, state

#define STORE_DIGEST(offset, abef, cdgh) \
	MOVO cdgh, X13; PUNPCKHQDQ abef, X13; PSHUFB X14, X13; MOVOU X13, offset(AX); \
	PUNPCKLQDQ abef, cdgh; PSHUFB X14, cdgh; MOVOU cdgh, (offset+16)(AX)

// func compressPair(digests *[2]codec.Hash, states *[2]pairState, first, second *byte, blockCount int)
TEXT ·compressPair(SB), NOSPLIT, $64-40
	MOVQ digests+0(FP), AX
	MOVQ states+8(FP), DX
	MOVQ first+16(FP), SI
	MOVQ second+24(FP), DI
	MOVQ blockCount+32(FP), CX
	MOVOU 0(DX), X1; MOVOU 16(DX), X2; MOVOU 32(DX), X7; MOVOU 48(DX), X8
	MOVOU byteOrders<>(SB), X14

block:
	MOVOU X1, 0(SP); MOVOU X2, 16(SP); MOVOU X7, 32(SP); MOVOU X8, 48(SP)
	LEAQ ·roundConstants(SB), BX
	LOAD_WORDS(0, X3, X9); ROUNDS(0, X3, X9)
	LOAD_WORDS(1, X4, X10); ROUNDS(1, X4, X10)
	LOAD_WORDS(2, X5, X11); ROUNDS(2, X5, X11)
	LOAD_WORDS(3, X6, X12); ROUNDS(3, X6, X12)
	SIXTEEN_EXTENDED_ROUNDS
	SIXTEEN_EXTENDED_ROUNDS
	SIXTEEN_EXTENDED_ROUNDS
	ADD_SAVED(0, X1); ADD_SAVED(16, X2); ADD_SAVED(32, X7); ADD_SAVED(48, X8)
	ADDQ $64, SI
	ADDQ $64, DI
	DECQ CX
	JNZ block

	MOVOU X1, 0(DX); MOVOU X2, 16(DX); MOVOU X7, 32(DX); MOVOU X8, 48(DX)
	MOVOU byteOrders<>+16(SB), X14
	STORE_DIGEST(0, X1, X2)
	STORE_DIGEST(32, X7, X8)
	RET
