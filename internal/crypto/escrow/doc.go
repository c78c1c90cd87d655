// Package escrow encrypts the opening of an envelope under a key that any f + 1
// matchers can derive and no f can. It performs no I/O and reads no clock.
//
// An epoch has one master key for each Set of f matchers, which every matcher
// outside that set holds. With PRF(key, input) = AES-128(key, input[:16]):
//
//	subkey(T)    = PRF(master(T), digest("escrow-subkey", epoch, trader, trader key))
//	term(T)      = PRF(subkey(T), the envelope's key input)
//	envelope key = XOR of term(T) over every T
//
// A trader obtains all of its subkeys (Collector) and encrypts under the envelope
// key (Subkeys.Seal). A matcher converts the terms that it can compute into a Shamir
// share of that key over GF(2^8), without interaction (Keyring.ComputeShares). The
// keys of a batch are accepted once 2f + 1 whole share vectors are consistent
// (Combine), and then decrypt the envelopes (OpenEnvelopes).
//
// Master keys come from certified dealings (Dealing), and a Schedule records which
// epoch applies to which batch. docs/escrow.md has the protocol.
package escrow
