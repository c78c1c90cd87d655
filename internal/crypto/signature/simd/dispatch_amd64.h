// WITHOUT_IFMA_USE continues in the AVX2 version of a function, which takes the
// same arguments, if the processor lacks IFMA.
#define WITHOUT_IFMA_USE(function) \
	CMPB ·hasIFMA(SB), $0; \
	JNE  2(PC);            \
	JMP  function(SB)

#define ELEMENT_BYTES 320
#define ROW_BYTES 160
