// Package escrow is the opening stage of escrow mode. The matchers exchange shares of each
// envelope's key, and decrypt the batch themselves. docs/escrow.md has the protocol.
//
// # Release
//
// A matcher computes its shares when a chunk arrives, and assembles its vector while consensus
// votes. It sends the vector only once the cut and every earlier close are finalized. The vector
// covers the envelopes first admitted in that batch, in (trader, nonce) order. Shares are never stored.
//
// From rules 3, a vector of several parts goes only to the next f + 1 connected matchers, and its digest to all.
// A peer that had to request a vector gets the next ones too.
//
// # Acceptance
//
// The keys of a batch are accepted from 2f + 1 share vectors that lie on polynomials of degree f,
// from f + 1 equal key vectors, or from this matcher's key log. No timeout applies, and opening a
// commitment is never evidence for a key. Of the 2f + 1 vectors, f may be known only by their digests, which must
// be those of the vectors that the others predict. After a mismatch, or a view timeout, the whole vectors are requested.
//
// # Recovery
//
// The keys are synced before the result is signed, so f + 1 correct matchers hold those of a
// certified batch. For any other batch, the correct matchers may need every one of their share
// vectors. So a matcher computes and serves its shares of the unsettled batches even if it has their keys.
package escrow
