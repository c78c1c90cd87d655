//go:build !amd64

package codec

const hasFastBitExtract = false

func decodeShortVarints([]uint64, []byte) int { return 0 }

func encodeVarints(*byte, []uint64) int { panic("encodeVarints requires amd64") }
