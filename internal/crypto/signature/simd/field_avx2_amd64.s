#include "go_asm.h"
#include "textflag.h"
#include "dispatch_amd64.h"

// A word holds one signed limb as a float64, and the magnitude of an element is the factor by which
// its limbs may exceed 2^50 + 2^13. Every result is an exact integer, so no value is subnormal.
//
// Two fused multiply-adds split a product of up to 102 bits, as in Emmart, Zheng and Weems's method.
// Adding HIGH_OFFSET rounds the product to a multiple of 2^51, and the second one computes the
// remainder plus LOW_OFFSET. Both have a fixed exponent, so their bits are summed as integers.

// The bits of 1.5 * 2^103 and of 1.5 * 2^52.
#define HIGH_OFFSET 0x4668000000000000
#define LOW_OFFSET 0x4338000000000000

#define VECTOR(name, value) \
	DATA name+0(SB)/8, $(value); DATA name+8(SB)/8, $(value); DATA name+16(SB)/8, $(value); DATA name+24(SB)/8, $(value); \
	GLOBL name(SB), RODATA|NOPTR, $32

VECTOR(highOffset<>, HIGH_OFFSET)
VECTOR(bothOffsets<>, HIGH_OFFSET+3)
VECTOR(limbMask<>, (1<<51)-1)
VECTOR(nineteen<>, 19)
VECTOR(signBit<>, 1<<63)

// The bits of 2^52, 2^52 + 2^50, 2^-51 and 19 * 2^-51.
VECTOR(integerExponent<>, 0x4330000000000000)
VECTOR(limbOffset<>, 0x4334000000000000)
VECTOR(carryScale<>, 0x3cc0000000000000)
VECTOR(topCarryScale<>, 0x3d03000000000000)

// A column's bias removes the offsets of its halves, makes it positive with a limb of 256p, and adds
// the 2^50 that limbOffset removes after the carry.
#define BIAS(primeLimb, lowCount, highCount) (256*(primeLimb)+(1<<50)-(lowCount)*LOW_OFFSET-(highCount)*HIGH_OFFSET)

// Column k has n0, n1, n2, n3, n4, n3, n2, n1 and n0 low halves, and the high halves of column k - 1.
#define BIASES(b0, b1, b2, b3, b4, n0, n1, n2, n3, n4) \
	VECTOR(b0, BIAS((1<<51)-19, n0+19*n3, 19*n4));   \
	VECTOR(b1, BIAS((1<<51)-1, n1+19*n2, n0+19*n3)); \
	VECTOR(b2, BIAS((1<<51)-1, n2+19*n1, n1+19*n2)); \
	VECTOR(b3, BIAS((1<<51)-1, n3+19*n0, n2+19*n1)); \
	VECTOR(b4, BIAS((1<<51)-1, n4, n3+19*n0))

BIASES(productBias0<>, productBias1<>, productBias2<>, productBias3<>, productBias4<>, 1, 2, 3, 4, 5)
BIASES(squareBias0<>, squareBias1<>, squareBias2<>, squareBias3<>, squareBias4<>, 1, 1, 2, 2, 3)

#define EACH_LIMB(op) op(0); op(1); op(2); op(3); op(4)

#define LOAD(p) VMOVUPD 0(p), Y5; VMOVUPD 64(p), Y6; VMOVUPD 128(p), Y7; VMOVUPD 192(p), Y8; VMOVUPD 256(p), Y9
#define STORE(p) VMOVUPD Y5, 0(p); VMOVUPD Y6, 64(p); VMOVUPD Y7, 128(p); VMOVUPD Y8, 192(p); VMOVUPD Y9, 256(p)
#define LOAD_OFFSETS VMOVUPD highOffset<>(SB), Y14; VMOVUPD bothOffsets<>(SB), Y13

#define SPLIT(a, b, low, high) VMOVAPD Y14, high; VFMADD231PD b, a, high; VSUBPD high, Y13, low; VFMADD231PD b, a, low

// START sets the column low and adds to the column high. PRODUCT adds to both.
#define START(a, b, low, high) SPLIT(a, b, low, Y12); VPADDQ Y12, high, high
#define PRODUCT(a, b, low, high) START(a, b, Y11, high); VPADDQ Y11, low, low

#define FOLD(column, bias) VPSLLQ $4, column, Y11; VPADDQ column, column, Y12; VPADDQ bias(SB), column, column; VPADDQ Y11, Y12, Y12; VPADDQ Y12, column, column

// FOLD_COLUMNS turns columns 5 to 9 in Y0..Y4 into columns 0 to 4 with 2^255 = 19, and adds column 4 from Y10.
#define FOLD_COLUMNS(b0, b1, b2, b3, b4) FOLD(Y4, b4); FOLD(Y3, b3); FOLD(Y2, b2); FOLD(Y1, b1); FOLD(Y0, b0); VPADDQ Y10, Y4, Y4

#define STORE_LIMB(i, column, carry) \
	VPAND   Y12, column, column;   \
	VPOR    Y13, column, column;   \
	VPADDQ  carry, column, column; \
	VSUBPD  Y14, column, column;   \
	VMOVUPD column, (64*i)(DI)

#define CARRY_AND_STORE \
	VMOVDQU  limbMask<>(SB), Y12;        \
	VMOVDQU  integerExponent<>(SB), Y13; \
	VMOVUPD  limbOffset<>(SB), Y14;      \
	VPSRLQ   $51, Y4, Y9;                \
	VPSRLQ   $51, Y3, Y8;                \
	VPSRLQ   $51, Y2, Y7;                \
	VPSRLQ   $51, Y1, Y6;                \
	VPSRLQ   $51, Y0, Y5;                \
	VPMULUDQ nineteen<>(SB), Y9, Y9;     \
	STORE_LIMB(4, Y4, Y8);               \
	STORE_LIMB(3, Y3, Y7);               \
	STORE_LIMB(2, Y2, Y6);               \
	STORE_LIMB(1, Y1, Y5);               \
	STORE_LIMB(0, Y0, Y9)

TEXT multiplyAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(SI)
	CALL multiplyLoaded<>(SB)
	VZEROUPPER
	RET

// multiplyLoaded stores at DI the product of Y5..Y9 and the element at DX.
TEXT multiplyLoaded<>(SB), NOSPLIT|NOFRAME, $0
	LOAD_OFFSETS
	SPLIT(Y9, 256(DX), Y3, Y4)
	START(Y8, 256(DX), Y2, Y3); PRODUCT(Y9, 192(DX), Y2, Y3)
	START(Y7, 256(DX), Y1, Y2); PRODUCT(Y8, 192(DX), Y1, Y2); PRODUCT(Y9, 128(DX), Y1, Y2)
	START(Y6, 256(DX), Y0, Y1); PRODUCT(Y7, 192(DX), Y0, Y1); PRODUCT(Y8, 128(DX), Y0, Y1); PRODUCT(Y9, 64(DX), Y0, Y1)
	START(Y5, 256(DX), Y10, Y0); PRODUCT(Y6, 192(DX), Y10, Y0); PRODUCT(Y7, 128(DX), Y10, Y0); PRODUCT(Y8, 64(DX), Y10, Y0); PRODUCT(Y9, 0(DX), Y10, Y0)
	FOLD_COLUMNS(productBias0<>, productBias1<>, productBias2<>, productBias3<>, productBias4<>)
	PRODUCT(Y5, 192(DX), Y3, Y4); PRODUCT(Y6, 128(DX), Y3, Y4); PRODUCT(Y7, 64(DX), Y3, Y4); PRODUCT(Y8, 0(DX), Y3, Y4)
	PRODUCT(Y5, 128(DX), Y2, Y3); PRODUCT(Y6, 64(DX), Y2, Y3); PRODUCT(Y7, 0(DX), Y2, Y3)
	PRODUCT(Y5, 64(DX), Y1, Y2); PRODUCT(Y6, 0(DX), Y1, Y2)
	PRODUCT(Y5, 0(DX), Y0, Y1)
	CARRY_AND_STORE
	RET

// A limb is doubled in its register after its square, for its products with the lower limbs.
#define DOUBLE(r) VADDPD r, r, r

TEXT squareAVX2(SB), NOSPLIT, $0-16
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	LOAD(SI)
	CALL squareLoaded<>(SB)
	VZEROUPPER
	RET

// func squareEachAVX2(first *element, count int, strideBytes uintptr, repeatCount int)
TEXT ·squareEachAVX2(SB), NOSPLIT, $0-32
	MOVQ repeatCount+24(FP), BX

repeat:
	MOVQ first+0(FP), DI
	MOVQ count+8(FP), CX

next:
	LOAD(DI)
	CALL squareLoaded<>(SB)
	ADDQ strideBytes+16(FP), DI
	DECQ CX
	JNZ  next
	DECQ BX
	JNZ  repeat
	VZEROUPPER
	RET

// squareLoaded stores at DI the square of Y5..Y9.
TEXT squareLoaded<>(SB), NOSPLIT|NOFRAME, $0
	LOAD_OFFSETS
	SPLIT(Y9, Y9, Y3, Y4); DOUBLE(Y9)
	START(Y9, Y8, Y2, Y3)
	START(Y9, Y7, Y1, Y2); PRODUCT(Y8, Y8, Y1, Y2); DOUBLE(Y8)
	START(Y9, Y6, Y0, Y1); PRODUCT(Y8, Y7, Y0, Y1)
	START(Y9, Y5, Y10, Y0); PRODUCT(Y8, Y6, Y10, Y0); PRODUCT(Y7, Y7, Y10, Y0); DOUBLE(Y7)
	FOLD_COLUMNS(squareBias0<>, squareBias1<>, squareBias2<>, squareBias3<>, squareBias4<>)
	PRODUCT(Y8, Y5, Y3, Y4); PRODUCT(Y7, Y6, Y3, Y4)
	PRODUCT(Y7, Y5, Y2, Y3); PRODUCT(Y6, Y6, Y2, Y3); DOUBLE(Y6)
	PRODUCT(Y6, Y5, Y1, Y2)
	PRODUCT(Y5, Y5, Y0, Y1)
	CARRY_AND_STORE
	RET

#define SUM(i) VMOVUPD (64*i)(SI), Y0; VADDPD (64*i)(DX), Y0, Y0; VMOVUPD Y0, (64*i)(DI)

TEXT addAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	EACH_LIMB(SUM)
	VZEROUPPER
	RET

#define DIFFERENCE(i) VMOVUPD (64*i)(SI), Y0; VSUBPD (64*i)(DX), Y0, Y0; VMOVUPD Y0, (64*i)(DI)

TEXT subtractAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	EACH_LIMB(DIFFERENCE)
	VZEROUPPER
	RET

#define ROUND_LIMB(limb, rounded) VADDPD Y15, limb, rounded; VSUBPD Y15, rounded, rounded; VSUBPD rounded, limb, limb
#define ADD_CARRY(i, limb, rounded, scale) VFMADD231PD scale(SB), rounded, limb; VMOVUPD limb, (64*i)(DI)

// STORE_NORMALIZED stores Y0..Y4 at DI with the magnitude 1, and preserves Y5..Y9.
#define STORE_NORMALIZED \
	VMOVUPD highOffset<>(SB), Y15; \
	ROUND_LIMB(Y4, Y14); ROUND_LIMB(Y3, Y13); ROUND_LIMB(Y2, Y12); ROUND_LIMB(Y1, Y11); ROUND_LIMB(Y0, Y10); \
	ADD_CARRY(4, Y4, Y13, carryScale<>); \
	ADD_CARRY(3, Y3, Y12, carryScale<>); \
	ADD_CARRY(2, Y2, Y11, carryScale<>); \
	ADD_CARRY(1, Y1, Y10, carryScale<>); \
	ADD_CARRY(0, Y0, Y14, topCarryScale<>)

TEXT normalizeAVX2(SB), NOSPLIT, $0-8
	MOVQ e+0(FP), DI
	VMOVUPD 0(DI), Y0; VMOVUPD 64(DI), Y1; VMOVUPD 128(DI), Y2; VMOVUPD 192(DI), Y3; VMOVUPD 256(DI), Y4
	STORE_NORMALIZED
	VZEROUPPER
	RET

// The operands of the following macros are the offsets of elements in the point at AX.
#define EACH_REGISTER(macro, op, a, b, r0, r1, r2, r3, r4) \
	macro(op, a+256, b+256, r4); macro(op, a+192, b+192, r3); macro(op, a+128, b+128, r2); macro(op, a+64, b+64, r1); macro(op, a, b, r0)
#define COMBINE_LIMB(op, a, b, r) VMOVUPD (a)(AX), r; op (b)(AX), r, r
#define LOAD_COMBINED(op, a, b) EACH_REGISTER(COMBINE_LIMB, op, a, b, Y5, Y6, Y7, Y8, Y9)
#define STORE_COMBINED(out, op, a, b) EACH_REGISTER(COMBINE_LIMB, op, a, b, Y0, Y1, Y2, Y3, Y4); LEAQ out(AX), DI; STORE_NORMALIZED
#define STORE_PRODUCT(out, factorAddress) LEAQ out(AX), DI; LEAQ factorAddress, DX; CALL multiplyLoaded<>(SB)

// The sums stay in registers, except p.e and p.g, which are normalized.
TEXT addAffineAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), AX
	MOVQ q+8(FP), BX
	LEAQ point_t(AX), SI
	LOAD(SI); STORE_PRODUCT(point_c, affinePoint_twiceDT(BX))
	LOAD_COMBINED(VSUBPD, point_y, point_x); STORE_PRODUCT(point_a, affinePoint_yMinusX(BX))
	LOAD_COMBINED(VADDPD, point_y, point_x); STORE_COMBINED(point_g, VADDPD, point_z, point_c); STORE_PRODUCT(point_b, affinePoint_yPlusX(BX))
	LOAD_COMBINED(VSUBPD, point_z, point_c); LEAQ point_f(AX), SI; STORE(SI); STORE_PRODUCT(point_z, point_g(AX))
	STORE_COMBINED(point_e, VSUBPD, point_b, point_a)
	LOAD_COMBINED(VADDPD, point_b, point_a); STORE_PRODUCT(point_y, point_g(AX))
	LOAD_COMBINED(VADDPD, point_b, point_a); STORE_PRODUCT(point_t, point_e(AX))
	LOAD(SI); STORE_PRODUCT(point_x, point_e(AX))
	VZEROUPPER
	RET

#define NEGATE_LIMB(i) \
	VMOVDQU (64*i)(DI), Y0;                 \
	VMOVDQU (ELEMENT_BYTES+64*i)(DI), Y1;   \
	VMOVDQU (2*ELEMENT_BYTES+64*i)(DI), Y2; \
	STORE_SIGNED(i)

#define BROADCAST_LIMB(i) \
	VPBROADCASTQ (8*i)(SI), Y0;     \
	VPBROADCASTQ (40+8*i)(SI), Y1;  \
	VPBROADCASTQ (80+8*i)(SI), Y2;  \
	STORE_SIGNED(i)

// LOAD_SIGNS moves bit i of a byte to the sign of lane i of Y12.
#define LOAD_SIGNS(mask) VPBROADCASTB mask, Y12; VPSLLVQ signShifts<>(SB), Y12, Y12; VPAND signBit<>(SB), Y12, Y12

// STORE_SIGNED stores limb i of the point (Y0, Y1, Y2), or of its negation (Y1, Y0, Y3).
#define STORE_SIGNED(i) \
	VBLENDVPD Y12, Y1, Y0, Y4;              \
	VBLENDVPD Y12, Y0, Y1, Y5;              \
	VXORPD    Y12, Y2, Y6;                  \
	VMOVDQU   Y4, (64*i)(DI);               \
	VMOVDQU   Y5, (ELEMENT_BYTES+64*i)(DI); \
	VMOVDQU   Y6, (2*ELEMENT_BYTES+64*i)(DI)

TEXT negateLanesAVX2(SB), NOSPLIT, $0-9
	MOVQ p+0(FP), DI
	LOAD_SIGNS(mask+8(FP))
	EACH_LIMB(NEGATE_LIMB)
	VZEROUPPER
	RET

TEXT broadcastPointAVX2(SB), NOSPLIT, $0-17
	MOVQ out+0(FP), DI
	MOVQ source+8(FP), SI
	LOAD_SIGNS(mask+16(FP))
	EACH_LIMB(BROADCAST_LIMB)
	VZEROUPPER
	RET

DATA signShifts<>+0(SB)/8, $63
DATA signShifts<>+8(SB)/8, $62
DATA signShifts<>+16(SB)/8, $61
DATA signShifts<>+24(SB)/8, $60
GLOBL signShifts<>(SB), RODATA|NOPTR, $32
