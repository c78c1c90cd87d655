//go:build !unix

package daemon

import "math"

func getFileLimit() uint64 { return math.MaxUint64 }
