//go:build !amd64

package signature

func verifyNatively(items []Item) []bool { return verifyPortably(items) }
