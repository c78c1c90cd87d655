package protocol

import "encoding/binary"

// Challenge is the random value that a gateway issues for one connection.
type Challenge [32]byte

// AuthenticationDigest returns the digest that key signs to use a connection as
// trader. It covers gatewayKey, so a gateway cannot relay it to another.
func AuthenticationDigest(network *Network, gatewayKey PublicKey, challenge Challenge, trader TraderID, key PublicKey) Hash {
	var traderBytes [4]byte
	binary.BigEndian.PutUint32(traderBytes[:], uint32(trader))
	return network.Digest(DomainAuthentication, gatewayKey[:], challenge[:], traderBytes[:], key[:])
}
