//go:build !amd64

package signature

var nativeBackend = portableBackend
