package node

import "encoding/binary"

// DrawUint64 returns a random number, which in a simulation follows from the seed.
func DrawUint64(environment Environment) uint64 {
	var random [8]byte
	environment.FillRandom(random[:])
	return binary.BigEndian.Uint64(random[:])
}
