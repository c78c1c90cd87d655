// Package protocol defines the signed and stored types that the roles and the
// SDK share, with their canonical encodings. It performs no I/O.
//
// Append methods write a value's canonical bytes. Decode functions accept
// untrusted bytes, check structure and size limits, and may alias their input.
// Signatures are checked separately, against a Network.
package protocol

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Hash is a SHA-256 digest.
type Hash = codec.Hash

// PublicKey is an Ed25519 public key.
type PublicKey = signature.PublicKey

// Identifiers are dense: each is assigned in registration order, from 0.
// Batches are numbered with uint64 from 1; batch 0 is the genesis state.
type (
	// TraderID identifies a trader, who owns keys and accounts.
	TraderID uint32
	// AccountID identifies an account, which holds balances and orders.
	AccountID uint64
	// AssetID identifies an asset.
	AssetID uint32
	// InstrumentID identifies a market between two assets.
	InstrumentID uint32
)
