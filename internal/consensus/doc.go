// Package consensus orders opaque payloads with the Simplex protocol. A Machine
// is a pure state machine: messages, connection changes, sync confirmations and
// the time go in, and messages, log records and a deadline come out.
//
// With n voters and a quorum q, f = n - q voters may be Byzantine. Safety
// requires 2q - n > f and never depends on timing.
//
// # Views
//
// Voter v mod n leads view v. A certificate is q votes of one kind for one
// subject: a notarization, a nullification or a finalization. In view v:
//
//  1. The leader proposes a block when the application has a payload. The
//     block's parent is notarized and every view in between is nullified.
//     Proposals are authenticated by the connection and are not signed, so they
//     leave before any sync; the leader's notarize vote makes it accountable.
//  2. A voter votes notarize for at most one block, once the application has
//     validated the payload against the block's ancestors.
//  3. On a notarization, a voter votes finalize unless it voted nullify in v,
//     and enters v + 1.
//  4. On a timeout, a voter votes nullify. On a nullification it enters v + 1.
//  5. A finalization commits the block and its ancestors.
//
// A voter never votes both finalize and nullify in a view. It syncs each vote,
// with the blocks and certificates that justify it, before the vote is sent or
// counted. A notarize vote also waits until the application has synced what the
// payload refers to. It forwards each new certificate to the peers that may lack it, unless all n voters soon vote for
// it, repeats its votes and small proposals while a view lasts, and fetches missing certificates and
// blocks from its peers. Two conflicting votes by one voter are reported as Evidence.
//
// # Timeouts
//
// The timeout runs only while a block is due: the application has a payload, or
// a notarized payload is not finalized, in which case the leader proposes an
// empty block. It follows the median measured vote latency, doubles from the
// f-th expiry on, and resets when a payload is finalized. After more than f
// expiries the older latencies are forgotten. Retransmissions slow down with it.
// Until the f-th expiry, a view without a proposal ends after a shorter timeout.
//
// A voter votes nullify without waiting when f + 1 voters have voted nullify
// or for another block, or when the leader has voted nullify instead of proposing, is
// disconnected, has stopped voting and shows no other activity, or recently proposed late or equivocated. Such views end in the idle time
// between payloads. The host may also name up to f standby leaders, whose views
// are skipped in the same way. After n views without a finalization, they and the
// penalized leaders lead again.
//
// # Recovery
//
// Every start is the same, because a voter cannot know whether its log is
// current. It replays the log, then asks all peers, with a nonce, for their
// newest certificates and for the latest votes that they hold from it. Peers
// answer while they are recovering themselves. It votes only after all of them
// (or q - 1, after Timing.RecoveryWait) have answered, it has fetched every
// finalized block, and Application.IsChainCurrent holds.
//
// Damage to the last sync of a log looks like a torn write, so the host keeps two copies
// and syncs them side by side. A start replays their union, and logs the unfinalized views again.
//
// The log is untrusted if no copy is complete and a gap can have held a vote of an
// unfinalized view, if a peer shows a vote that it lacks, or if it is empty or a copy. The voter then abstains.
// It collects at least q answers, and lets w be the highest view that they prove. It
// cannot have voted above w + 1, even if f of the peers lie: a vote in view v
// follows a certificate for v - 1, and one correct signer of that certificate
// is among any q peers. It votes again once a view above w + 1 is finalized.
// A voter whose rollback no peer reveals counts as one of the f faults.
//
// The log of a new key starts with EncodeInitialRecord, so a first start needs q such logs, and
// voters whose logs are all empty decide nothing. A rollback to that record is treated as any other.
package consensus
