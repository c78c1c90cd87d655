//go:build !amd64

package x25519

func multiplyNatively(secret *[32]byte, points []Point) { multiplyPortably(secret, points) }
