// Package sequencer decides which chunks belong to which batch. It performs no
// I/O and reads no clock.
//
// A matcher keeps the chunks that no finalized marker has consumed in a Pool,
// and lists them in a signed Report: commit chunks for a batch's cut, reveal
// chunks for its close. A Marker is a quorum of such reports, and a consensus
// payload is a list of markers. State applies markers in order:
//
//   - A commit chunk is in the batch if f + 1 of the cut's reports list it, its
//     predecessor is included, and its gateway's capacity is not used up. The
//     highest incarnation replaces older chains and the lowest digest wins a fork.
//   - A reveal chunk counts if any of the close's reports lists it.
//   - A ledger configuration that f + 1 of a cut's reports name starts to take over: see VoterSchedule.
//
// A quorum contains f + 1 correct matchers, so a chunk that every correct
// matcher lists cannot be omitted, and a commit chunk that none lists cannot be
// added. A Reference repeats the chunk's position and size, so membership is a
// function of the markers alone and can be computed before fetching any chunk.
package sequencer
