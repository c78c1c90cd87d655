# Bug 3640: a resend from a slow disk delays `--cancel-on-disconnect` for its whole duration

- **Found by** an independent tester, on real processes with the fix of bug 3521. 0.6.0 has it too. **Priority** 1, like bug 3521: a failed safety control. It takes slow reads of the journal, and a disconnect during a resend.
- **Promise.** G11, docs/fix.md "Cancel on disconnect": the bridge cancels "whenever its connection ends".
- **Symptom.** With 50 ms for each read, all 1,000 orders traded 15 s after the disconnect. The bridge had read about 310 of 1,001 messages for the closed connection, and had logged nothing. The delay grows with the number of requested messages.

## Steps

1. Start `kiwara fix --cancel-on-disconnect`, log on, and open 1,000 good-till-cancelled buys.
2. Slow the reads of the journal: `strace -f -p BRIDGE_PID -P DIRECTORY/SEGMENT.log -e trace=pread64 -e inject=pread64:delay_enter=50ms`.
3. Send a ResendRequest with BeginSeqNo 1 and EndSeqNo 0. Close the connection 1 s later.
4. After 15 s, sell 1,000 lots as another trader. They trade.

**Runs.** 2 of 2, and 1 of 1 on 0.6.0. **Controls** (1 of 1 each): without the ResendRequest nothing trades. With 60 s for each read nothing trades either, because the watchdog ends the bridge.

## Cause

`sender.resendMessages` in `internal/frontend/fixsession/sender.go` reads the whole range on the session's goroutine, one disk read for each message. Only a failed read ends the loop: it checks neither `s.err` nor the end of the connection.
`HandleDisconnect`, which abandons the orders, runs only afterwards. The watchdog sees progress between two reads, so the fix of bug 3521 covers only a single read of 10 s or more.

By reading, the resend after a Logon with NextExpectedMsgSeqNum has the same fault, and a cancel request waits behind the loop too.

## Fix

The loop ends once the session has an error, or the connection's reader has seen its end.

**Left.** A cancel request, the heartbeat timeout, and an end of the input behind more than 512 messages still wait for the resend. That needs a resend in parts, which was not tried.

**Test.** `TestResendEndsWithItsConnection` fails without the fix.
