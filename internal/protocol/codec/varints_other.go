//go:build !amd64

package codec

const hasFastBitExtract = false

func decodeShortVarints([]uint64, []byte) int { return 0 }
