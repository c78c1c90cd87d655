# FIX session layer: replacing the QuickFIX/Go acceptor

## Problem

Version 0.2.0 used the acceptor of QuickFIX/Go 0.9.10. A test rests 200 orders, fills them in one batch, interrupts the session at the first
fill, and logs on again with ResetSeqNumFlag. One run of each version on real processes:

| Interruption | Distinct fills received, 0.2.0 | With `fixsession` |
|---|---|---|
| Logout, reading until the bridge's Logout | 199 | 200, none repeated |
| Logout, then an immediate close | 191 | 200 |
| Close | 196 | 200 |
| SIGKILL of the bridge | 195 | 200 |

There were two causes. Reports were numbered on another goroutine than the session's, so one was numbered after the Logout and never written.
And a report counted as delivered once it had a number, although a reset discards the numbered messages.

The library's source showed more. It does not verify CheckSum, logs whole messages on several error paths, consumes a sequence number for a
refused logon, resets its store before it checks a logon's SendingTime, panics on an empty integer and wraps a long one, bounds neither
its read buffer nor the messages behind a gap, and leaves its accept loop at the first error.

## Options

Only the last was built; the others were judged from the source.

| Option | Assessment |
|---|---|
| Upgrade to 0.9.13 | Its framing, integer parser, logon logging and accept loop are unchanged. |
| Upgrade, and filter through its new listener callback | The filter needs its own framing, field checks and authentication, and the log needs another filter. Sending would still race with a Logout, and the gap queue would stay unbounded. |
| A session layer of our own | Chosen. One goroutine numbers all messages, and a connection reaches the journal only after authentication. The library still supplies the message type, and the initiator in tests. |

## What counts as delivered

FIX has no acknowledgment, but an initiator answers a TestRequest only after all earlier messages. So the bridge sends one 5 s after a report,
and keeps reports until the answer. A reset queues the unconfirmed ones again with PossResend, which prefers a marked duplicate to a loss.

The first plan was to send a TestRequest before answering a Logout, too. By its source, a QuickFIX/Go initiator drops its answer once it has
sent a Logout, so a clean logout would have repeated recent reports. Instead the logout handshake confirms, if the initiator then closes
in order. An initiator that closes before reading answers with a TCP reset, for which the bridge waits 250 ms. That check can miss an
initiator that breaks the handshake behind a proxy or over a longer round trip.

## Tests

The FIX 4.4 session-level test cases run as scripts on a simulated clock, with the boundary values of sequence numbers, SendingTime, HeartBtInt and
BodyLength. Encryption and third-party routing (cases 17 and 18) are rejected. QuickFIX C++ 1.15.1 trades with settings that the test reads from
`docs/fix.md`. They have `ResetOnLogon=Y`, because the bridge has no schedule that would match the initiator's daily reset.

## Sharing disk syncs

Each request and each report had its own sync. The session now stages up to 64 events, and syncs once before it writes their messages or submits
their requests. It flushes whenever it would wait, so a single order is not delayed. Syncing on the writer's goroutine was not built: the journal's lock would stop the
session during each sync, leaving about one message to share it. One run each with 1,000 pipelined orders, on a busy machine:

| | A sync per message | Shared |
|---|---|---|
| Until the last ExecutionReport New | 4.3 s | 0.8 s |
| A mass cancel of them | 2.5 s | 0.4 s |

## NextExpectedMsgSeqNum

The acceptor resent from the initiator's 789, but sent none itself and asked for gaps with a ResendRequest, so an initiator that follows the protocol had nothing to resend from. The reply now has 789, and a gap
is requested only if it is still open after 10 s. By its source, a QuickFIX/Go 0.9.10 initiator with `EnableNextExpectedMsgSeqNum` sends a value that is one too high, which the acceptor refuses as the protocol requires.
