# Bug 1220: clients redial without backoff

- **Found by** an independent test. With every matcher stopped, an idle Go client redialed 55 to 110 times a second, and a TypeScript client 30.
- **Cause.** The backoff only delayed the timer that a failure started. Each dial also started a timer for its hedge, which dialed again, so every failure added one more chain of timers.
  Against gateways that fail within a millisecond, the Go core made 27,517 dials in 30 s. Three other paths had no backoff:
  a gateway that delivers a batch and then fails reset the count (30,000 dials), an expiry check dialed a dead second gateway at every heartbeat (75), and the TypeScript one every 200 ms.
- **Fix.** Every dial of a client passes one pacer: one dial for each gateway at once, then 100 ms doubling to 1 s, plus up to half as jitter. Dials that must wait merge into one.
  The same three cases make at most 30 dials in 30 s. The CLI, the bridges and the console dial only through the SDKs.
- **Options for the reset.** A reset on a settled batch leaves the second case, and lets a healthy primary reset the backoff of a dead standby five times a second. A reset after a link has lived for some seconds needs two pacers.
  The pacer starts again after 3 s without a dial.
- **Wrong guess.** That alone was thought to suffice. `TestGatewayDiesDuringABroadcast` kills the primary in every batch, and the delayed dial then made a reveal miss its window, in 12 of 12 seeds.
  A reset after a link of 400 ms still failed, and one of 150 ms would allow an idle client 13 dials a second. So the pacer also starts again when a primary fails that has delivered a trader's records, which an idle client never gets.
- **Cost.** After a long outage of every gateway, a client returns within 1.5 s instead of 0.6 s.
- **On real processes,** by `strace`, with an idle Go and an idle TypeScript client, one run of 20 s each: no dial while every matcher was killed, and balances, orders and fills were readable.
  Against gateways that had restarted meanwhile, each dialed 14 times. With the gateways killed too, they dialed 16 and 18 times.
- **Tests.** `TestClientDialsAtMostOnceASecondWhileEveryGatewayFails`, `TestExpiryCheckDialsADeadSecondGatewayAtMostOnceASecond`, and "dials back off while every gateway fails" in the TypeScript SDK.
