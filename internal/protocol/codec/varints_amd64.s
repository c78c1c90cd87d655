#include "textflag.h"

// The function reads up to 41 bytes whatever the length of data, so they must be on the page of its first byte.
// func decodeShortVarints(values []uint64, data []byte) (byteCount int)
TEXT ·decodeShortVarints(SB), NOSPLIT, $0-56
	MOVQ  values_base+0(FP), DI
	MOVQ  values_len+8(FP), CX
	MOVQ  data_base+24(FP), SI
	MOVQ  data_len+32(FP), R12
	TESTQ R12, R12
	JZ    refuse
	MOVL  SI, AX
	ANDL  $4095, AX
	CMPL  AX, $(4096-41)
	JA    refuse

	// DX gets one bit per last byte of a varint. R8 gets one per byte that is a zero
	// after a continuation byte, or the eighth continuation byte in a row.
	VMOVDQU   (SI), Y0
	VPXOR     Y1, Y1, Y1
	VPCMPEQB  Y0, Y1, Y1
	VPMOVMSKB Y0, DX
	VPMOVMSKB Y1, R8
	VZEROUPPER
	LEAL      (DX)(DX*1), AX
	ANDL      AX, R8
	ANDL      DX, AX
	LEAL      (AX*4), BX
	ANDL      AX, BX
	MOVL      BX, AX
	SHLL      $4, AX
	ANDL      BX, AX
	ORL       AX, R8
	NOTL      DX
	BTSQ      $32, R8
	MOVQ      $0x8080808080808080, R9
	MOVQ      $0x7f7f7f7f7f7f7f7f, R10
	XORL      BX, BX

next:
	MOVQ    (SI)(BX*1), AX
	TZCNTL  DX, BX
	BLSRL   DX, DX
	INCL    BX
	ANDNQ   R9, AX, R11
	BLSMSKQ R11, R11
	ANDQ    R11, AX
	PEXTQ   R10, AX, AX
	MOVQ    AX, (DI)
	ADDQ    $8, DI
	DECQ    CX
	JNZ     next

	BZHIQ BX, R8, R8
	JNZ   refuse
	CMPQ  BX, R12
	JA    refuse
	MOVQ  BX, byteCount+48(FP)
	RET

refuse:
	MOVQ $0, byteCount+48(FP)
	RET

// func encodeVarints(output *byte, values []uint64) (byteCount int)
TEXT ·encodeVarints(SB), NOSPLIT, $0-40
	MOVQ output+0(FP), DI
	MOVQ values_base+8(FP), SI
	MOVQ values_len+16(FP), CX
	MOVQ $0x8080808080808080, R9
	MOVQ $0x7f7f7f7f7f7f7f7f, R10

next:
	MOVQ  (SI), AX
	PDEPQ R10, AX, DX
	SHRQ  $56, AX
	JNZ   continued

	// BX gets the index of the highest bit of DX. The bytes below its byte get a continuation bit.
	MOVQ   DX, BX
	ORQ    $1, BX
	LZCNTQ BX, BX
	XORL   $63, BX
	BZHIQ  BX, R9, AX
	ORQ    AX, DX
	MOVQ   DX, (DI)
	SHRL   $3, BX
	LEAQ   1(DI)(BX*1), DI
	ADDQ   $8, SI
	DECQ   CX
	JNZ    next

finish:
	SUBQ output+0(FP), DI
	MOVQ DI, byteCount+32(FP)
	RET

	// AX has the highest 8 bits of the value, which take one byte or two.
continued:
	ORQ  R9, DX
	MOVQ DX, (DI)
	MOVB AX, 8(DI)
	MOVB $1, 9(DI)
	SHRL $7, AX
	LEAQ 9(DI)(AX*1), DI
	ADDQ $8, SI
	DECQ CX
	JNZ  next
	JMP  finish
