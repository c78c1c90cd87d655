#include "textflag.h"
#include "dispatch_amd64.h"

// A word holds one limb below 2^51 + 2^18, within the 52 bits that IFMA multiplies.
// Every result is carried, so it has magnitude 1.
// Every function uses only Z16 to Z31, so none needs VZEROUPPER.

#define LOAD(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(p), r0;   \
	VMOVDQU64 64(p), r1;  \
	VMOVDQU64 128(p), r2; \
	VMOVDQU64 192(p), r3; \
	VMOVDQU64 256(p), r4

#define ZERO(r) VPXORQ r, r, r
#define DOUBLE(r) VPADDQ r, r, r
#define EACH4(op, r0, r1, r2, r3) op(r0); op(r1); op(r2); op(r3)
#define EACH5(op, r0, r1, r2, r3, r4) EACH4(op, r0, r1, r2, r3); op(r4)

#define SPLIT(limb, carry) VPSRLQ $51, limb, carry; VPANDQ Z31, limb, limb

// CARRY_AND_STORE reduces Z16..Z20 to limbs below 2^51 + 2^18 and stores them at DI.
#define CARRY_AND_STORE \
	VPBROADCASTQ limbMask<>(SB), Z31;           \
	SPLIT(Z20, Z25);                            \
	SPLIT(Z16, Z21);                            \
	SPLIT(Z17, Z22);                            \
	SPLIT(Z18, Z23);                            \
	SPLIT(Z19, Z24);                            \
	VPMADD52LUQ.BCST nineteen<>(SB), Z25, Z16;  \
	VPADDQ Z21, Z17, Z17;                       \
	VPADDQ Z22, Z18, Z18;                       \
	VPADDQ Z23, Z19, Z19;                       \
	VPADDQ Z24, Z20, Z20;                       \
	VMOVDQU64 Z16, 0(DI);                       \
	VMOVDQU64 Z17, 64(DI);                      \
	VMOVDQU64 Z18, 128(DI);                     \
	VMOVDQU64 Z19, 192(DI);                     \
	VMOVDQU64 Z20, 256(DI)

#define FOLD(high, low) VPMULLQ Z31, high, high; VPADDQ high, low, low

// FOLD_AND_STORE reduces the ten columns Z16..Z25 with 2^255 = 19.
#define FOLD_AND_STORE \
	VPBROADCASTQ nineteen<>(SB), Z31; \
	FOLD(Z25, Z20);                   \
	FOLD(Z24, Z19);                   \
	FOLD(Z23, Z18);                   \
	FOLD(Z22, Z17);                   \
	FOLD(Z21, Z16);                   \
	CARRY_AND_STORE

// ROW adds one half of the products of Z26..Z30 and a limb at DX to five columns.
#define ROW(op, offset, c0, c1, c2, c3, c4) \
	VMOVDQU64 offset(DX), Z31; \
	op Z31, Z26, c0;           \
	op Z31, Z27, c1;           \
	op Z31, Z28, c2;           \
	op Z31, Z29, c3;           \
	op Z31, Z30, c4

// The high half of a product has weight 2^52, twice that of the next column.
// The high halves are therefore summed and doubled before the low halves are added.
//
// func multiply(out, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	WITHOUT_IFMA_USE(multiplyAVX2)
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(SI, Z26, Z27, Z28, Z29, Z30)
	EACH5(ZERO, Z16, Z17, Z18, Z19, Z20)
	EACH5(ZERO, Z21, Z22, Z23, Z24, Z25)
	ROW(VPMADD52HUQ, 0, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52HUQ, 64, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52HUQ, 128, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52HUQ, 192, Z20, Z21, Z22, Z23, Z24)
	ROW(VPMADD52HUQ, 256, Z21, Z22, Z23, Z24, Z25)
	EACH4(DOUBLE, Z17, Z18, Z19, Z20)
	EACH5(DOUBLE, Z21, Z22, Z23, Z24, Z25)
	ROW(VPMADD52LUQ, 0, Z16, Z17, Z18, Z19, Z20)
	ROW(VPMADD52LUQ, 64, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52LUQ, 128, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52LUQ, 192, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52LUQ, 256, Z20, Z21, Z22, Z23, Z24)
	FOLD_AND_STORE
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
	FOLD_AND_STORE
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
	CARRY_AND_STORE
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
	CARRY_AND_STORE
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

// The lowest limb and the other limbs of 2 * (2^255 - 19).
DATA ·twicePrime+0(SB)/8, $0xfffffffffffda
DATA ·twicePrime+8(SB)/8, $0xffffffffffffe
GLOBL ·twicePrime(SB), RODATA|NOPTR, $16
