#include "textflag.h"
#include "dispatch_amd64.h"

// AVX2 multiplies 32-bit integers, so a 51-bit limb is split into two digits: 26 bits
// in the low half of its word and 25 in the high half. The magnitude of an element is
// the factor by which its digits may exceed these sizes. VPMULUDQ ignores the high
// halves, so a word serves as its own even digit.

#define EACH_LIMB(op) op(0); op(1); op(2); op(3); op(4)

// FACTOR(k), on the stack, is digit k of an operand for k >= 0, and 19 times digit
// k + 10 for k < 0. Since 2^255 = 19, column c is the sum of digit i times FACTOR(c - i).
// A product of two odd digits counts twice, because of the mixed radix.
#define FACTOR(k) (32*(k))(BX)

#define ALLOCATE_FACTORS \
	LEAQ         (10*32)(SP), BX; \
	ANDQ         $-32, BX;        \
	VPBROADCASTQ nineteen<>(SB), Y14

#define STORE_DIGITS(i) \
	VMOVDQU (64*i)(DX), Y10;  \
	VPSRLQ  $32, Y10, Y11;    \
	VMOVDQA Y10, FACTOR(2*i); \
	VMOVDQA Y11, FACTOR(2*i+1)

#define STORE_FOLDED(r, k) VPMULUDQ Y14, r, r; VMOVDQA r, FACTOR(k-10)
#define STORE_FACTORS(i) STORE_DIGITS(i); STORE_FOLDED(Y10, 2*i); STORE_FOLDED(Y11, 2*i+1)

#define SET(k, r, column) VPMULUDQ FACTOR(k), r, column
#define ADD(k, r, column) VPMULUDQ FACTOR(k), r, Y12; VPADDQ Y12, column, column

#define ROW(op, i, even, odd) \
	op(0-(i), even, Y0); op(1-(i), odd, Y1); \
	op(2-(i), even, Y2); op(3-(i), odd, Y3); \
	op(4-(i), even, Y4); op(5-(i), odd, Y5); \
	op(6-(i), even, Y6); op(7-(i), odd, Y7); \
	op(8-(i), even, Y8); op(9-(i), odd, Y9)

// LIMB_ROWS accumulates the products of both digits of limb i at SI.
#define LIMB_ROWS(op, i) \
	VMOVDQU (64*i)(SI), Y10; \
	VPSRLQ  $32, Y10, Y11;   \
	VPADDQ  Y11, Y11, Y13;   \
	ROW(op, 2*i, Y10, Y10);  \
	ROW(ADD, 2*i+1, Y13, Y11)

#define CARRY_EVEN(from, to) VPSRLQ $26, from, Y12; VPAND Y13, from, from; VPADDQ Y12, to, to
#define CARRY_ODD(from, to) VPSRLQ $25, from, Y12; VPAND Y14, from, from; VPADDQ Y12, to, to
#define PACK(even, odd, i) VPSLLQ $32, odd, odd; VPOR odd, even, even; VMOVDQU even, (64*i)(DI)

// CARRY_AND_STORE reduces the columns Y0..Y9 in two interleaved chains and stores them
// at DI. The carry out of Y9 has up to 39 bits, so shifts multiply it by 1 + 2 + 16.
#define CARRY_AND_STORE \
	VPBROADCASTQ evenMask<>(SB), Y13;       \
	VPBROADCASTQ oddMask<>(SB), Y14;        \
	CARRY_EVEN(Y0, Y1); CARRY_EVEN(Y4, Y5); \
	CARRY_ODD(Y1, Y2); CARRY_ODD(Y5, Y6);   \
	CARRY_EVEN(Y2, Y3); CARRY_EVEN(Y6, Y7); \
	CARRY_ODD(Y3, Y4); CARRY_ODD(Y7, Y8);   \
	CARRY_EVEN(Y4, Y5); CARRY_EVEN(Y8, Y9); \
	CARRY_ODD(Y9, Y0);                      \
	VPADDQ Y12, Y12, Y10;                   \
	VPSLLQ $4, Y12, Y11;                    \
	VPADDQ Y10, Y0, Y0;                     \
	VPADDQ Y11, Y0, Y0;                     \
	CARRY_EVEN(Y0, Y1);                     \
	PACK(Y2, Y3, 1);                        \
	PACK(Y4, Y5, 2);                        \
	PACK(Y6, Y7, 3);                        \
	PACK(Y8, Y9, 4);                        \
	PACK(Y0, Y1, 0)

TEXT multiplyAVX2(SB), NOSPLIT, $640-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	ALLOCATE_FACTORS
	STORE_DIGITS(0)
	STORE_FOLDED(Y11, 1)
	STORE_FACTORS(1)
	STORE_FACTORS(2)
	STORE_FACTORS(3)
	STORE_FACTORS(4)
	LIMB_ROWS(SET, 0)
	LIMB_ROWS(ADD, 1)
	LIMB_ROWS(ADD, 2)
	LIMB_ROWS(ADD, 3)
	LIMB_ROWS(ADD, 4)
	CARRY_AND_STORE
	VZEROUPPER
	RET

// Both set Y11 to twice digit k. Y10 is an even digit itself, or four times an odd one.
#define SCALE_EVEN(k) VMOVDQA FACTOR(k), Y10; VPADDD Y10, Y10, Y11
#define SCALE_ODD(k) SCALE_EVEN(k); VPADDD Y11, Y11, Y10

// Each digit multiplies itself and the higher digits, whose products count twice.
TEXT squareAVX2(SB), NOSPLIT, $640-16
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), DX
	ALLOCATE_FACTORS
	STORE_DIGITS(0)
	STORE_DIGITS(1)
	STORE_DIGITS(2)
	STORE_FOLDED(Y11, 5)
	STORE_FACTORS(3)
	STORE_FACTORS(4)
	SCALE_EVEN(0)
	SET(0, Y10, Y0); SET(1, Y11, Y1); SET(2, Y11, Y2); SET(3, Y11, Y3); SET(4, Y11, Y4)
	SET(5, Y11, Y5); SET(6, Y11, Y6); SET(7, Y11, Y7); SET(8, Y11, Y8); SET(9, Y11, Y9)
	SCALE_ODD(1)
	ADD(1, Y11, Y2); ADD(2, Y11, Y3); ADD(3, Y10, Y4); ADD(4, Y11, Y5); ADD(5, Y10, Y6)
	ADD(6, Y11, Y7); ADD(7, Y10, Y8); ADD(8, Y11, Y9); ADD(-1, Y10, Y0)
	SCALE_EVEN(2)
	ADD(2, Y10, Y4); ADD(3, Y11, Y5); ADD(4, Y11, Y6); ADD(5, Y11, Y7); ADD(6, Y11, Y8)
	ADD(7, Y11, Y9); ADD(-2, Y11, Y0); ADD(-1, Y11, Y1)
	SCALE_ODD(3)
	ADD(3, Y11, Y6); ADD(4, Y11, Y7); ADD(5, Y10, Y8); ADD(6, Y11, Y9); ADD(-3, Y10, Y0)
	ADD(-2, Y11, Y1); ADD(-1, Y10, Y2)
	SCALE_EVEN(4)
	ADD(4, Y10, Y8); ADD(5, Y11, Y9); ADD(-4, Y11, Y0); ADD(-3, Y11, Y1); ADD(-2, Y11, Y2)
	ADD(-1, Y11, Y3)
	SCALE_ODD(5)
	ADD(-5, Y11, Y0); ADD(-4, Y11, Y1); ADD(-3, Y10, Y2); ADD(-2, Y11, Y3); ADD(-1, Y10, Y4)
	SCALE_EVEN(6)
	ADD(-4, Y10, Y2); ADD(-3, Y11, Y3); ADD(-2, Y11, Y4); ADD(-1, Y11, Y5)
	SCALE_ODD(7)
	ADD(-3, Y11, Y4); ADD(-2, Y11, Y5); ADD(-1, Y10, Y6)
	SCALE_EVEN(8)
	ADD(-2, Y10, Y6); ADD(-1, Y11, Y7)
	SCALE_ODD(9)
	ADD(-1, Y11, Y8)
	CARRY_AND_STORE
	VZEROUPPER
	RET

#define SUM(i) VMOVDQU (64*i)(SI), Y0; VPADDD (64*i)(DX), Y0, Y0; VMOVDQU Y0, (64*i)(DI)

TEXT addAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	EACH_LIMB(SUM)
	VZEROUPPER
	RET

// EACH_BIASED_LIMB also passes op that limb of 2p.
#define EACH_BIASED_LIMB(op) \
	VPBROADCASTQ twicePrime<>+0(SB), Y13; \
	VPBROADCASTQ twicePrime<>+8(SB), Y14; \
	op(0, Y13); op(1, Y14); op(2, Y14); op(3, Y14); op(4, Y14)

#define DIFFERENCE(i, bias) VPADDD (64*i)(SI), bias, Y0; VPSUBD (64*i)(DX), Y0, Y0; VMOVDQU Y0, (64*i)(DI)

TEXT subtractAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	EACH_BIASED_LIMB(DIFFERENCE)
	VZEROUPPER
	RET

// NORMALIZE_LIMB adds the carry in Y0 to limb i, and leaves that of its odd digit in Y0.
#define NORMALIZE_LIMB(i) \
	VMOVDQU (64*i)(DI), Y1; \
	VPSRLVD Y13, Y1, Y2;    \
	VPAND   Y14, Y1, Y1;    \
	VPADDD  Y0, Y1, Y1;     \
	VPSRLQ  $32, Y2, Y0;    \
	VPSLLQ  $32, Y2, Y2;    \
	VPADDD  Y2, Y1, Y1;     \
	VMOVDQU Y1, (64*i)(DI)

TEXT normalizeAVX2(SB), NOSPLIT, $0-8
	MOVQ         e+0(FP), DI
	VPBROADCASTQ nineteen<>(SB), Y12
	VPBROADCASTQ digitSizes<>(SB), Y13
	VPBROADCASTQ digitMasks<>(SB), Y14
	VMOVDQU      (64*4)(DI), Y0
	VPSRLQ       $(32+25), Y0, Y0
	VPMULUDQ     Y12, Y0, Y0
	EACH_LIMB(NORMALIZE_LIMB)
	VZEROUPPER
	RET

#define NEGATE_LIMB(i, bias) \
	VMOVDQU (64*i)(DI), Y0;                 \
	VMOVDQU (ELEMENT_BYTES+64*i)(DI), Y1;   \
	VMOVDQU (2*ELEMENT_BYTES+64*i)(DI), Y2; \
	VPSUBD  Y2, bias, Y3;                   \
	STORE_SIGNED(i)

#define BROADCAST_LIMB(i) \
	VPBROADCASTQ (8*i)(SI), Y0;     \
	VPBROADCASTQ (40+8*i)(SI), Y1;  \
	VPBROADCASTQ (80+8*i)(SI), Y2;  \
	VPBROADCASTQ (120+8*i)(SI), Y3; \
	STORE_SIGNED(i)

// LOAD_SIGNS moves bit i of a byte to the sign of lane i of Y12.
#define LOAD_SIGNS(mask) VPBROADCASTB mask, Y12; VPSLLVQ signShifts<>(SB), Y12, Y12

// STORE_SIGNED stores limb i of the point (Y0, Y1, Y2), or of its negation (Y1, Y0, Y3).
#define STORE_SIGNED(i) \
	VBLENDVPD Y12, Y1, Y0, Y4;              \
	VBLENDVPD Y12, Y0, Y1, Y5;              \
	VBLENDVPD Y12, Y3, Y2, Y6;              \
	VMOVDQU   Y4, (64*i)(DI);               \
	VMOVDQU   Y5, (ELEMENT_BYTES+64*i)(DI); \
	VMOVDQU   Y6, (2*ELEMENT_BYTES+64*i)(DI)

TEXT negateLanesAVX2(SB), NOSPLIT, $0-9
	MOVQ p+0(FP), DI
	LOAD_SIGNS(mask+8(FP))
	EACH_BIASED_LIMB(NEGATE_LIMB)
	VZEROUPPER
	RET

TEXT broadcastPointAVX2(SB), NOSPLIT, $0-17
	MOVQ out+0(FP), DI
	MOVQ source+8(FP), SI
	LOAD_SIGNS(mask+16(FP))
	EACH_LIMB(BROADCAST_LIMB)
	VZEROUPPER
	RET

DATA nineteen<>+0(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

DATA evenMask<>+0(SB)/8, $0x3ffffff
GLOBL evenMask<>(SB), RODATA|NOPTR, $8

DATA oddMask<>+0(SB)/8, $0x1ffffff
GLOBL oddMask<>(SB), RODATA|NOPTR, $8

DATA digitMasks<>+0(SB)/8, $0x01ffffff03ffffff
GLOBL digitMasks<>(SB), RODATA|NOPTR, $8

DATA digitSizes<>+0(SB)/4, $26
DATA digitSizes<>+4(SB)/4, $25
GLOBL digitSizes<>(SB), RODATA|NOPTR, $8

// The lowest limb and the other limbs of 2 * (2^255 - 19).
DATA twicePrime<>+0(SB)/8, $0x03fffffe07ffffda
DATA twicePrime<>+8(SB)/8, $0x03fffffe07fffffe
GLOBL twicePrime<>(SB), RODATA|NOPTR, $16

DATA signShifts<>+0(SB)/8, $63
DATA signShifts<>+8(SB)/8, $62
DATA signShifts<>+16(SB)/8, $61
DATA signShifts<>+24(SB)/8, $60
GLOBL signShifts<>(SB), RODATA|NOPTR, $32
