// Package reveal is the opening stage of trader mode. Each trader reveals its own
// commitment after the acknowledgment, and a close marker fixes the reveals that count.
//
// # Speculation
//
// Most of clearing runs while the reveal window is open. That changes when the result is ready, never its bytes, and
// nothing is signed, sent or stored before the close is final. Each step starts with its stage metric:
//
//   - speculate: every twelfth of the window, apply the operations of each trader whose reveals are complete or have
//     paused.
//   - speculate: run the auctions and build the result, if anything has changed and traders with at most an eighth of
//     the slots are outstanding. This is tried once the reveals pause or are complete, after five sixths of the window,
//     and at its end if misses are excused unexpectedly.
//   - clear: once the close is final, roll back and repeat the traders and books whose reveals differ, and rebuild the
//     result if any did.
//   - commit: once the result is signed, update the executed orders and the balances.
//
// A late reveal repeats its own trader's operations (at most three times per batch), the auctions of that trader's
// instruments and the encoding of the slices. A matcher waits longer for a trader that often reveals late, and ignores
// pauses that often prove false. The slices of a batch with a registry operation are built only after the close.
package reveal
