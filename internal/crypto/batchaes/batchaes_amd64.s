#include "textflag.h"

#define HALF(offset, low, high) DATA constants<>+(offset)(SB)/8, $low; DATA constants<>+(offset+8)(SB)/8, $high
#define CONSTANT(index, low, high) HALF(32*index, low, high); HALF(32*index+16, low, high)
#define ROUND_CONSTANT(round, value) CONSTANT(round, (value<<32|value), (value<<32|value))

// A VPSHUFB mask that sets every word to the rotated last one.
CONSTANT(0, 0x0c0f0e0d0c0f0e0d, 0x0c0f0e0d0c0f0e0d)
ROUND_CONSTANT(1, 0x01)
ROUND_CONSTANT(2, 0x02)
ROUND_CONSTANT(3, 0x04)
ROUND_CONSTANT(4, 0x08)
ROUND_CONSTANT(5, 0x10)
ROUND_CONSTANT(6, 0x20)
ROUND_CONSTANT(7, 0x40)
ROUND_CONSTANT(8, 0x80)
ROUND_CONSTANT(9, 0x1b)
ROUND_CONSTANT(10, 0x36)

// A VPSHUFB mask that clears the two low words and sets the others to the second one.
CONSTANT(11, 0xffffffffffffffff, 0x0706050407060504)
GLOBL constants<>(SB), RODATA|NOPTR, $384

// EXPAND sets next to the key of round, from the previous one. With four equal
// columns ShiftRows has no effect, so VAESENCLAST substitutes the word and adds the round constant.
#define EXPAND_WITH(round, previous, next, word, sums) \
	VPSHUFB     (BX), previous, word;       \
	VAESENCLAST (32*round)(BX), word, word; \
	VPSLLQ      $32, previous, sums;        \
	VPXOR       sums, previous, next;       \
	VPSHUFB     (32*11)(BX), next, sums;    \
	VPXOR       sums, next, next;           \
	VPXOR       word, next, next

#define EXPAND(round, previous, next) EXPAND_WITH(round, previous, next, X0, X1)

// func encryptWithKey(outputs, key, inputs *Block, count int)
TEXT ·encryptWithKey(SB), NOSPLIT, $0-32
	MOVQ    outputs+0(FP), DI
	MOVQ    key+8(FP), DX
	MOVQ    inputs+16(FP), SI
	MOVQ    count+24(FP), CX
	LEAQ    constants<>(SB), BX
	VMOVDQU (DX), X2
	EXPAND(1, X2, X3)
	EXPAND(2, X3, X4)
	EXPAND(3, X4, X5)
	EXPAND(4, X5, X6)
	EXPAND(5, X6, X7)
	EXPAND(6, X7, X8)
	EXPAND(7, X8, X9)
	EXPAND(8, X9, X10)
	EXPAND(9, X10, X11)
	EXPAND(10, X11, X12)

block:
	VPXOR       (SI), X2, X0
	VAESENC     X3, X0, X0
	VAESENC     X4, X0, X0
	VAESENC     X5, X0, X0
	VAESENC     X6, X0, X0
	VAESENC     X7, X0, X0
	VAESENC     X8, X0, X0
	VAESENC     X9, X0, X0
	VAESENC     X10, X0, X0
	VAESENC     X11, X0, X0
	VAESENCLAST X12, X0, X0
	VMOVDQU     X0, (DI)
	ADDQ        $16, SI
	ADDQ        $16, DI
	DECQ        CX
	JNZ         block
	RET

#define EACH_KEY(op, round) op(round, 0, Y2, Y3); op(round, 32, Y4, Y5); op(round, 64, Y6, Y7); op(round, 96, Y8, Y9)
#define FIRST_ROUND(round, offset, key, state) VMOVDQU offset(DX), key; VPXOR offset(SI), key, state
#define ROUND(round, offset, key, state) EXPAND_WITH(round, key, key, Y0, Y1); VAESENC key, state, state
#define LAST_ROUND(round, offset, key, state) EXPAND_WITH(round, key, key, Y0, Y1); VAESENCLAST key, state, state; VMOVDQU state, offset(DI)

// func encryptWithKeys(outputs, keys, inputs *Block, count int)
TEXT ·encryptWithKeys(SB), NOSPLIT, $0-32
	MOVQ outputs+0(FP), DI
	MOVQ keys+8(FP), DX
	MOVQ inputs+16(FP), SI
	MOVQ count+24(FP), CX
	LEAQ constants<>(SB), BX

group:
	EACH_KEY(FIRST_ROUND, 0)
	EACH_KEY(ROUND, 1)
	EACH_KEY(ROUND, 2)
	EACH_KEY(ROUND, 3)
	EACH_KEY(ROUND, 4)
	EACH_KEY(ROUND, 5)
	EACH_KEY(ROUND, 6)
	EACH_KEY(ROUND, 7)
	EACH_KEY(ROUND, 8)
	EACH_KEY(ROUND, 9)
	EACH_KEY(LAST_ROUND, 10)
	ADDQ $128, DX
	ADDQ $128, SI
	ADDQ $128, DI
	SUBQ $8, CX
	JNZ  group
	VZEROUPPER
	RET
