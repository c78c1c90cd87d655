#include "go_asm.h"
#include "textflag.h"
#include "dispatch_amd64.h"

// A word holds one limb below 2^51 + 2^18, within the 52 bits that IFMA multiplies.
// Every result is carried, so it has magnitude 1.
// A function that uses only Z16 to Z31 needs no VZEROUPPER.

#define LOAD(p, r0, r1, r2, r3, r4) LOAD_AT(0, p, r0, r1, r2, r3, r4)

#define LOAD_AT(offset, p, r0, r1, r2, r3, r4) \
	VMOVDQU64 (offset)(p), r0;     \
	VMOVDQU64 (offset+64)(p), r1;  \
	VMOVDQU64 (offset+128)(p), r2; \
	VMOVDQU64 (offset+192)(p), r3; \
	VMOVDQU64 (offset+256)(p), r4

#define STORE_AT(offset, p, r0, r1, r2, r3, r4) \
	VMOVDQU64 r0, (offset)(p);     \
	VMOVDQU64 r1, (offset+64)(p);  \
	VMOVDQU64 r2, (offset+128)(p); \
	VMOVDQU64 r3, (offset+192)(p); \
	VMOVDQU64 r4, (offset+256)(p)

#define ZERO(r) VPXORQ r, r, r
#define DOUBLE(r) VPADDQ r, r, r
#define EACH4(op, r0, r1, r2, r3) op(r0); op(r1); op(r2); op(r3)
#define EACH5(op, r0, r1, r2, r3, r4) EACH4(op, r0, r1, r2, r3); op(r4)

#define SPLIT(limb, carry) VPSRLQ $51, limb, carry; VPANDQ Z31, limb, limb

// CARRY reduces five limbs to limbs below 2^51 + 2^18. It overwrites Z21..Z25 and Z31.
#define CARRY(r0, r1, r2, r3, r4) \
	VPBROADCASTQ limbMask<>(SB), Z31;         \
	SPLIT(r4, Z25);                           \
	SPLIT(r0, Z21);                           \
	SPLIT(r1, Z22);                           \
	SPLIT(r2, Z23);                           \
	SPLIT(r3, Z24);                           \
	VPMADD52LUQ.BCST nineteen<>(SB), Z25, r0; \
	VPADDQ Z21, r1, r1;                       \
	VPADDQ Z22, r2, r2;                       \
	VPADDQ Z23, r3, r3;                       \
	VPADDQ Z24, r4, r4

// CARRY_TO carries Z16..Z20, and stores them.
#define CARRY_TO(offset, p) CARRY(Z16, Z17, Z18, Z19, Z20); STORE_AT(offset, p, Z16, Z17, Z18, Z19, Z20)

#define FOLD(high, low) VPMULLQ Z31, high, high; VPADDQ high, low, low

// FOLD_COLUMNS adds the columns Z21..Z25 to five lower ones, with 2^255 = 19.
#define FOLD_COLUMNS(c0, c1, c2, c3, c4) \
	VPBROADCASTQ nineteen<>(SB), Z31; \
	FOLD(Z25, c4);                    \
	FOLD(Z24, c3);                    \
	FOLD(Z23, c2);                    \
	FOLD(Z22, c1);                    \
	FOLD(Z21, c0)

// ROW adds one half of the products of Z26..Z30 and one limb to five columns.
#define ROW(op, limb, c0, c1, c2, c3, c4) \
	VMOVDQU64 limb, Z31; \
	op Z31, Z26, c0;     \
	op Z31, Z27, c1;     \
	op Z31, Z28, c2;     \
	op Z31, Z29, c3;     \
	op Z31, Z30, c4

// PRODUCT sets five columns, each below 2^60, to the product of Z26..Z30 and an element. It overwrites Z21..Z25 and Z31.
// The high half of a product has weight 2^52, twice that of the next column.
// The high halves are therefore summed and doubled before the low halves are added.
#define PRODUCT(offset, p, c0, c1, c2, c3, c4) \
	EACH5(ZERO, c0, c1, c2, c3, c4);                            \
	EACH5(ZERO, Z21, Z22, Z23, Z24, Z25);                       \
	ROW(VPMADD52HUQ, (offset)(p), c1, c2, c3, c4, Z21);         \
	ROW(VPMADD52HUQ, (offset+64)(p), c2, c3, c4, Z21, Z22);     \
	ROW(VPMADD52HUQ, (offset+128)(p), c3, c4, Z21, Z22, Z23);   \
	ROW(VPMADD52HUQ, (offset+192)(p), c4, Z21, Z22, Z23, Z24);  \
	ROW(VPMADD52HUQ, (offset+256)(p), Z21, Z22, Z23, Z24, Z25); \
	EACH4(DOUBLE, c1, c2, c3, c4);                              \
	EACH5(DOUBLE, Z21, Z22, Z23, Z24, Z25);                     \
	ROW(VPMADD52LUQ, (offset)(p), c0, c1, c2, c3, c4);          \
	ROW(VPMADD52LUQ, (offset+64)(p), c1, c2, c3, c4, Z21);      \
	ROW(VPMADD52LUQ, (offset+128)(p), c2, c3, c4, Z21, Z22);    \
	ROW(VPMADD52LUQ, (offset+192)(p), c3, c4, Z21, Z22, Z23);   \
	ROW(VPMADD52LUQ, (offset+256)(p), c4, Z21, Z22, Z23, Z24);  \
	FOLD_COLUMNS(c0, c1, c2, c3, c4)

// STORE_PRODUCT stores the carried product of Z26..Z30 and an element.
#define STORE_PRODUCT(outOffset, out, offset, p) PRODUCT(offset, p, Z16, Z17, Z18, Z19, Z20); CARRY_TO(outOffset, out)

// func multiply(out, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	WITHOUT_IFMA_USE(multiplyAVX2)
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(SI, Z26, Z27, Z28, Z29, Z30)
	STORE_PRODUCT(0, DI, 0, DX)
	RET

#define SUM_AND_DIFFERENCE_LIMB(a, b, bias) VPADDQ bias, a, Z21; VPADDQ b, a, a; VPSUBQ b, Z21, b

// SUM_AND_DIFFERENCE replaces a with a + b, and b with a + 1024p - b, before their carries. Their limbs are below 2^60.
#define SUM_AND_DIFFERENCE(a0, a1, a2, a3, a4, b0, b1, b2, b3, b4) \
	VPBROADCASTQ columnBias<>+0(SB), Z22;  \
	VPBROADCASTQ columnBias<>+8(SB), Z23;  \
	SUM_AND_DIFFERENCE_LIMB(a0, b0, Z22); \
	SUM_AND_DIFFERENCE_LIMB(a1, b1, Z23); \
	SUM_AND_DIFFERENCE_LIMB(a2, b2, Z23); \
	SUM_AND_DIFFERENCE_LIMB(a3, b3, Z23); \
	SUM_AND_DIFFERENCE_LIMB(a4, b4, Z23)

#define CARRY_AND_STORE(offset, r0, r1, r2, r3, r4) CARRY(r0, r1, r2, r3, r4); STORE_AT(offset, DI, r0, r1, r2, r3, r4)

// Three products are only added and subtracted, so they need no carry of their own.
//
// func addAffinePoint(p *point, q *affinePoint)
TEXT ·addAffinePoint(SB), NOSPLIT, $0-16
	WITHOUT_IFMA_USE(addAffineAVX2)
	MOVQ p+0(FP), DI
	MOVQ q+8(FP), SI
	LOAD_AT(point_t, DI, Z26, Z27, Z28, Z29, Z30)
	PRODUCT(affinePoint_twiceDT, SI, Z10, Z11, Z12, Z13, Z14)

	LOAD_AT(point_y, DI, Z0, Z1, Z2, Z3, Z4)
	LOAD_AT(point_x, DI, Z26, Z27, Z28, Z29, Z30)
	SUM_AND_DIFFERENCE(Z0, Z1, Z2, Z3, Z4, Z26, Z27, Z28, Z29, Z30)
	CARRY(Z26, Z27, Z28, Z29, Z30)
	CARRY_AND_STORE(point_b, Z0, Z1, Z2, Z3, Z4)
	PRODUCT(affinePoint_yMinusX, SI, Z5, Z6, Z7, Z8, Z9)

	LOAD_AT(point_z, DI, Z0, Z1, Z2, Z3, Z4)
	SUM_AND_DIFFERENCE(Z0, Z1, Z2, Z3, Z4, Z10, Z11, Z12, Z13, Z14)
	CARRY_AND_STORE(point_g, Z0, Z1, Z2, Z3, Z4)
	LOAD_AT(point_b, DI, Z26, Z27, Z28, Z29, Z30)
	PRODUCT(affinePoint_yPlusX, SI, Z0, Z1, Z2, Z3, Z4)
	CARRY_AND_STORE(point_f, Z10, Z11, Z12, Z13, Z14)

	LOAD_AT(point_g, DI, Z26, Z27, Z28, Z29, Z30)
	SUM_AND_DIFFERENCE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	CARRY_AND_STORE(point_h, Z0, Z1, Z2, Z3, Z4)
	STORE_PRODUCT(point_z, DI, point_f, DI)
	CARRY_AND_STORE(point_e, Z5, Z6, Z7, Z8, Z9)
	STORE_PRODUCT(point_y, DI, point_h, DI)
	LOAD_AT(point_e, DI, Z26, Z27, Z28, Z29, Z30)
	STORE_PRODUCT(point_t, DI, point_h, DI)
	STORE_PRODUCT(point_x, DI, point_f, DI)
	VZEROUPPER
	RET

// CROSS adds one half of the products of distinct limbs of Z26..Z30 to seven columns.
#define CROSS(op, c1, c2, c3, c4, c5, c6, c7) \
	op Z26, Z27, c1; \
	op Z26, Z28, c2; \
	op Z26, Z29, c3; \
	op Z26, Z30, c4; \
	op Z27, Z30, c5; \
	op Z28, Z30, c6; \
	op Z29, Z30, c7; \
	op Z27, Z28, c3; \
	op Z27, Z29, c4; \
	op Z28, Z29, c5

#define DIAGONAL(op, c0, c2, c4, c6, c8) \
	op Z26, Z26, c0; \
	op Z27, Z27, c2; \
	op Z28, Z28, c4; \
	op Z29, Z29, c6; \
	op Z30, Z30, c8

// func square(out, a *element)
TEXT ·square(SB), NOSPLIT, $0-16
	WITHOUT_IFMA_USE(squareAVX2)
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	LOAD(SI, Z26, Z27, Z28, Z29, Z30)
	EACH5(ZERO, Z16, Z17, Z18, Z19, Z20)
	EACH5(ZERO, Z21, Z22, Z23, Z24, Z25)
	CROSS(VPMADD52HUQ, Z18, Z19, Z20, Z21, Z22, Z23, Z24)
	EACH5(DOUBLE, Z18, Z19, Z20, Z21, Z22)
	DOUBLE(Z23)
	DOUBLE(Z24)
	DIAGONAL(VPMADD52HUQ, Z17, Z19, Z21, Z23, Z25)
	CROSS(VPMADD52LUQ, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	EACH4(DOUBLE, Z17, Z18, Z19, Z20)
	EACH5(DOUBLE, Z21, Z22, Z23, Z24, Z25)
	DIAGONAL(VPMADD52LUQ, Z16, Z18, Z20, Z22, Z24)
	FOLD_COLUMNS(Z16, Z17, Z18, Z19, Z20)
	CARRY_TO(0, DI)
	RET

// func add(out, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	WITHOUT_IFMA_USE(addAVX2)
	MOVQ   out+0(FP), DI
	MOVQ   a+8(FP), SI
	MOVQ   b+16(FP), DX
	LOAD(SI, Z16, Z17, Z18, Z19, Z20)
	VPADDQ 0(DX), Z16, Z16
	VPADDQ 64(DX), Z17, Z17
	VPADDQ 128(DX), Z18, Z18
	VPADDQ 192(DX), Z19, Z19
	VPADDQ 256(DX), Z20, Z20
	CARRY_TO(0, DI)
	RET

#define DIFFERENCE(offset, bias, r) VPADDQ offset(SI), bias, r; VPSUBQ offset(DX), r, r

// func subtract(out, a, b *element)
TEXT ·subtract(SB), NOSPLIT, $0-24
	WITHOUT_IFMA_USE(subtractAVX2)
	MOVQ         out+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	VPBROADCASTQ ·twicePrime+0(SB), Z26
	VPBROADCASTQ ·twicePrime+8(SB), Z27
	DIFFERENCE(0, Z26, Z16)
	DIFFERENCE(64, Z27, Z17)
	DIFFERENCE(128, Z27, Z18)
	DIFFERENCE(192, Z27, Z19)
	DIFFERENCE(256, Z27, Z20)
	CARRY_TO(0, DI)
	RET

// func normalize(e *element)
TEXT ·normalize(SB), NOSPLIT, $0-8
	WITHOUT_IFMA_USE(normalizeAVX2)
	RET

#define NEGATE_LIMB(offset, bias) \
	VMOVDQU64 offset(DI), Z16;         \
	VMOVDQU64 (320+offset)(DI), Z17;   \
	VMOVDQU64 (640+offset)(DI), Z18;   \
	VPBLENDMQ Z17, Z16, K1, Z19;       \
	VPBLENDMQ Z16, Z17, K1, Z20;       \
	VPSUBQ    Z18, bias, K1, Z18;      \
	VMOVDQU64 Z19, offset(DI);         \
	VMOVDQU64 Z20, (320+offset)(DI);   \
	VMOVDQU64 Z18, (640+offset)(DI)

// func negateLanes(p *affinePoint, mask uint8)
TEXT ·negateLanes(SB), NOSPLIT, $0-9
	WITHOUT_IFMA_USE(negateLanesAVX2)
	MOVQ         p+0(FP), DI
	KMOVB        mask+8(FP), K1
	VPBROADCASTQ ·twicePrime+0(SB), Z26
	VPBROADCASTQ ·twicePrime+8(SB), Z27
	NEGATE_LIMB(0, Z26)
	NEGATE_LIMB(64, Z27)
	NEGATE_LIMB(128, Z27)
	NEGATE_LIMB(192, Z27)
	NEGATE_LIMB(256, Z27)
	RET

DATA limbMask<>+0(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

DATA nineteen<>+0(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

// The lowest limb and the other limbs of 1024 * (2^255 - 19).
DATA columnBias<>+0(SB)/8, $(1024*((1<<51)-19))
DATA columnBias<>+8(SB)/8, $(1024*((1<<51)-1))
GLOBL columnBias<>(SB), RODATA|NOPTR, $16

// The lowest limb and the other limbs of 2 * (2^255 - 19).
DATA ·twicePrime+0(SB)/8, $0xfffffffffffda
DATA ·twicePrime+8(SB)/8, $0xffffffffffffe
GLOBL ·twicePrime(SB), RODATA|NOPTR, $16
