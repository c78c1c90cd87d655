// Package escrow is the opening stage of escrow mode. The matchers exchange shares of each
// envelope's key, and decrypt the batch themselves. docs/escrow.md has the protocol.
//
// # Release
//
// A matcher computes its shares when a chunk arrives, and assembles its vector while consensus
// votes. The vector covers the envelopes first admitted in that batch, in (trader, nonce) order. It must not be
// readable before the cut and every earlier close are finalized. Shares are never stored.
//
// If the block's finalization meets that condition, a vector that is ready earlier leaves encrypted under a
// crypto.WrappedKey, which a quorum of masks unwraps. A matcher sends its Masks of a block with its finalize vote, or
// when it learns of the finalization. The faulty matchers therefore need as many correct finalize votes for a key as for
// a finalization, and the correct ones need no message that follows it. Every other vector leaves unencrypted after it.
//
// A vector of several parts goes only to the next 2f connected matchers, and its digest to all.
//
// # Acceptance
//
// The keys of a batch are accepted from 2f + 1 share vectors that lie on polynomials of degree f,
// from f + 1 equal key vectors, or from this matcher's key log. No timeout applies, and opening a
// commitment is never evidence for a key. Of the 2f + 1 vectors, f may be known only by their digests, which must
// be those of the vectors that the others predict. After a view timeout, the unencrypted vectors are requested.
//
// # Recovery
//
// The keys are synced before the result is signed, so f + 1 correct matchers hold those of a
// certified batch. For any other batch, the correct matchers may need every one of their share
// vectors. So a matcher computes and serves its shares of the unsettled batches even if it has their keys.
package escrow
