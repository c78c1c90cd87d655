# Bug 3521: a blocked journal read during a resend disables `--cancel-on-disconnect`

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 1: a failed safety control. It takes a disk on which a read blocks while writes succeed, such as one that retries a bad sector.
- **Promise.** G11, docs/fix.md "Cancel on disconnect": the bridge cancels "whenever its connection ends", and also if the journal "does not respond for 10 s".
- **Symptom.** An order traded 25 s after the disconnect. The bridge was still running, and had logged nothing.
- **This is a lost fix.** That of [bug 751](bug-751-fix-blocked-scratch-file.md) covered every access, "including those of a start and of a resend". Its test had been deleted.

## Steps

1. Start `kiwara fix --cancel-on-disconnect`, log on, and open a good-till-cancelled buy of 7 lots.
2. Delay the reads of the journal: `strace -f -p BRIDGE_PID -P DIRECTORY/SEGMENT.log -e trace=pread64 -e inject=pread64:delay_enter=60s`.
3. Send a ResendRequest with BeginSeqNo 1 and EndSeqNo 0. Close the connection 2 s later.
4. After 25 s, sell 7 lots as another trader. They trade.

**Runs.** 2 of 2. **Control:** with `fdatasync` delayed instead of `pread64`, the bridge cancels the order and exits with `the disk has not responded for 10s`.

## Cause

The watchdog sees progress whenever `journal.reportProgress` can take `logMutex` and `mutex`, so every disk access must hold one of them.
`journal.readMessage` released `logMutex` before `j.log.Read`. That read runs on the session's goroutine, which therefore saw no disconnect, heartbeat timeout or cancel.

## Fix

`readMessage` holds `logMutex` until it returns, so a blocked read stops `reportProgress`, and the bridge cancels from the exchange's records after 10 s.

**Cost.** A sync waits for the read of one resent message.

**Test.** `TestWatchdogDetectsABlockedResend`.
