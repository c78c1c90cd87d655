//go:build !amd64

package escrow

func (*multiplier) addProductPrefix(_, _ []byte) int { return 0 }
