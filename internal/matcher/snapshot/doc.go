// Package snapshot saves and restores a matcher's replicated state. A snapshot is taken by
// every matcher at the same batch, certified, and served to peers. A checkpoint has the
// same format, but is private to one matcher and only shortens its replay.
//
// # Snapshots
//
// A snapshot holds the exchange, the nonce table, the lagged keys and quotas, the chain heads and the consensus block
// of its batch's cut. Matchers write it at different times, within a third of the interval, and sign a manifest with
// one hash per MiB. The logs are pruned below the second newest stable snapshot, so they hold 1.2 to 2.3 intervals of
// traffic.
//
// A matcher downloads a snapshot of a settled batch that is more than half an interval plus max_unsettled_batches
// ahead, or that is ahead at all after stallTimeout without progress. It asks every peer that offers it; offers are
// repeated every 500 ms. A source that has sent eight wrong parts is ignored.
//
// # Checkpoints
//
// A matcher overwrites its checkpoint every 4.2 s, or less often from 4 million accounts on, once that batch is
// certified and settled. Each matcher takes it at a different batch, so no quorum waits for one. It is skipped if it
// would save the replay of fewer than 750,000 operations. Most are stored as a patch of the last whole checkpoint,
// which a start uses if the patch is damaged.
//
// Snapshots and checkpoints pause for twice the time that each write took, which leaves the disk to the logs.
package snapshot
