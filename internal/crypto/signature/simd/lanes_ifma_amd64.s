#include "textflag.h"
#include "dispatch_amd64.h"

// Each iteration of gatherLanes and scatterLanes converts between four words, at
// offset AX, of eight rows and four vectors.

#define LOAD_ROW_POINTERS \
	MOVQ 0(SI), BX;   \
	MOVQ 8(SI), CX;   \
	MOVQ 16(SI), DX;  \
	MOVQ 24(SI), R8;  \
	MOVQ 32(SI), R9;  \
	MOVQ 40(SI), R10; \
	MOVQ 48(SI), R11; \
	MOVQ 56(SI), R12

#define LOAD_PAIR(p, q, y, z) VMOVDQU64 (p)(AX*1), y; VINSERTI64X4 $1, (q)(AX*1), z, z
#define STORE_PAIR(y, z, p, q) VMOVDQU64 y, (p)(AX*1); VEXTRACTI64X4 $1, z, (q)(AX*1)

// func gatherLanes(first *element, rows *[maxLanes]*row)
TEXT ·gatherLanes(SB), NOSPLIT, $0-16
	WITHOUT_IFMA_USE(gatherLanesAVX2)
	MOVQ first+0(FP), DI
	MOVQ rows+8(FP), SI
	LOAD_ROW_POINTERS
	XORL AX, AX

loop:
	LOAD_PAIR(BX, DX, Y16, Z16)
	LOAD_PAIR(CX, R8, Y17, Z17)
	LOAD_PAIR(R9, R11, Y18, Z18)
	LOAD_PAIR(R10, R12, Y19, Z19)
	VPUNPCKLQDQ Z17, Z16, Z20
	VPUNPCKHQDQ Z17, Z16, Z21
	VPUNPCKLQDQ Z19, Z18, Z22
	VPUNPCKHQDQ Z19, Z18, Z23
	VSHUFI64X2  $0x88, Z22, Z20, Z16
	VSHUFI64X2  $0x88, Z23, Z21, Z17
	VSHUFI64X2  $0xdd, Z22, Z20, Z18
	VSHUFI64X2  $0xdd, Z23, Z21, Z19
	VMOVDQU64   Z16, 0(DI)(AX*8)
	VMOVDQU64   Z17, 64(DI)(AX*8)
	VMOVDQU64   Z18, 128(DI)(AX*8)
	VMOVDQU64   Z19, 192(DI)(AX*8)
	ADDQ        $32, AX
	CMPQ        AX, $ROW_BYTES
	JB          loop
	RET

// func scatterLanes(rows *[maxLanes]*row, first *element)
TEXT ·scatterLanes(SB), NOSPLIT, $0-16
	WITHOUT_IFMA_USE(scatterLanesAVX2)
	MOVQ rows+0(FP), SI
	MOVQ first+8(FP), DI
	LOAD_ROW_POINTERS
	XORL AX, AX

loop:
	VMOVDQU64   0(DI)(AX*8), Z16
	VMOVDQU64   64(DI)(AX*8), Z17
	VMOVDQU64   128(DI)(AX*8), Z18
	VMOVDQU64   192(DI)(AX*8), Z19
	VSHUFI64X2  $0x44, Z18, Z16, Z20
	VSHUFI64X2  $0x44, Z19, Z17, Z21
	VSHUFI64X2  $0xee, Z18, Z16, Z22
	VSHUFI64X2  $0xee, Z19, Z17, Z23
	VSHUFI64X2  $0xd8, Z20, Z20, Z20
	VSHUFI64X2  $0xd8, Z21, Z21, Z21
	VSHUFI64X2  $0xd8, Z22, Z22, Z22
	VSHUFI64X2  $0xd8, Z23, Z23, Z23
	VPUNPCKLQDQ Z21, Z20, Z16
	VPUNPCKHQDQ Z21, Z20, Z17
	VPUNPCKLQDQ Z23, Z22, Z18
	VPUNPCKHQDQ Z23, Z22, Z19
	STORE_PAIR(Y16, Z16, BX, DX)
	STORE_PAIR(Y17, Z17, CX, R8)
	STORE_PAIR(Y18, Z18, R9, R11)
	STORE_PAIR(Y19, Z19, R10, R12)
	ADDQ        $32, AX
	CMPQ        AX, $ROW_BYTES
	JB          loop
	RET

#define BROADCAST_WORD(positive, negative, destination) \
	VPBROADCASTQ (positive)(SI), Z16;     \
	VPBROADCASTQ (negative)(SI), K1, Z16; \
	VMOVDQU64    Z16, (destination)(DI)

#define BROADCAST_LIMB(i, bias) \
	BROADCAST_WORD(8*i, 40+8*i, 64*i);               \
	BROADCAST_WORD(40+8*i, 8*i, ELEMENT_BYTES+64*i); \
	VPBROADCASTQ (80+8*i)(SI), Z16;                  \
	VPSUBQ       Z16, bias, K1, Z16;                 \
	VMOVDQU64    Z16, (2*ELEMENT_BYTES+64*i)(DI)

// func broadcastPoint(out *affinePoint, source *row, mask uint8)
TEXT ·broadcastPoint(SB), NOSPLIT, $0-17
	WITHOUT_IFMA_USE(broadcastPointAVX2)
	MOVQ  out+0(FP), DI
	MOVQ  source+8(FP), SI
	KMOVB mask+16(FP), K1
	VPBROADCASTQ ·twicePrime+0(SB), Z26
	VPBROADCASTQ ·twicePrime+8(SB), Z27
	BROADCAST_LIMB(0, Z26)
	BROADCAST_LIMB(1, Z27)
	BROADCAST_LIMB(2, Z27)
	BROADCAST_LIMB(3, Z27)
	BROADCAST_LIMB(4, Z27)
	RET

// MATCH sets k to the lanes of Z16 that equal the counter Z17, after incrementing it.
#define MATCH(k) VPSUBQ Z18, Z17, Z17; VPCMPEQQ Z17, Z16, k

// The load is separate from the masked move: a masked load may skip memory.
#define SELECT(index, k) VMOVDQU64 (index*64)(SI), Z20; VMOVDQA64 Z20, k, Z19

// func selectLanes(out *affinePoint, table *uint64, indexes *[maxLanes]uint64)
TEXT ·selectLanes(SB), NOSPLIT, $0-24
	WITHOUT_IFMA_USE(selectLanesAVX2)
	MOVQ       out+0(FP), DI
	MOVQ       table+8(FP), SI
	MOVQ       indexes+16(FP), DX
	VMOVDQU64  (DX), Z16
	VPXORQ     Z17, Z17, Z17
	VPTERNLOGQ $0xff, Z18, Z18, Z18

	// Only seven registers can mask a move, so Z21 holds the mask of index 1.
	MATCH(K1)
	VPMOVM2Q K1, Z21
	MATCH(K1)
	MATCH(K2)
	MATCH(K3)
	MATCH(K4)
	MATCH(K5)
	MATCH(K6)
	MATCH(K7)
	XORL     AX, AX

loop:
	VMOVDQU64  (SI), Z19
	VPTERNLOGQ $0xb8, 64(SI), Z21, Z19
	SELECT(2, K1)
	SELECT(3, K2)
	SELECT(4, K3)
	SELECT(5, K4)
	SELECT(6, K5)
	SELECT(7, K6)
	SELECT(8, K7)
	VMOVDQU64  Z19, (DI)(AX*1)
	ADDQ       $(9*64), SI
	ADDQ       $64, AX
	CMPQ       AX, $(3*ELEMENT_BYTES)
	JB         loop
	RET
