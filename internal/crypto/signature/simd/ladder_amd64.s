#include "go_asm.h"
#include "textflag.h"
#include "dispatch_amd64.h"

// 0xca takes the bits of the second source where the mask is set, and those of the third elsewhere.
#define SELECT_LIMB(offset) \
	VMOVDQU64  offset(DX), Z17;              \
	VMOVDQA64  Z16, Z18;                     \
	VPTERNLOGQ $0xca, offset(SI), Z17, Z18;  \
	VMOVDQU64  Z18, offset(DI)

#define SELECT_LIMB_AVX2(offset) \
	VMOVDQU   offset(SI), Y1;          \
	VPBLENDVB Y0, offset(DX), Y1, Y1;  \
	VMOVDQU   Y1, offset(DI)

#define EACH_LIMB(op) op(0); op(64); op(128); op(192); op(256)

// func selectElement(out, a, b *element, mask uint64)
TEXT ·selectElement(SB), NOSPLIT, $0-32
	WITHOUT_IFMA_USE(selectElementAVX2)
	MOVQ         out+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	VPBROADCASTQ mask+24(FP), Z16
	EACH_LIMB(SELECT_LIMB)
	RET

TEXT selectElementAVX2(SB), NOSPLIT, $0-32
	MOVQ         out+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	VPBROADCASTQ mask+24(FP), Y0
	EACH_LIMB(SELECT_LIMB_AVX2)
	VZEROUPPER
	RET
