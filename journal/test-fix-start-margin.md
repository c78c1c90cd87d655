# A FIX test's first request preceded the bridge's start

`TestBridge/orders_during_a_stall` failed once in four CI runs. Its first request arrived as a resend, and the new directory refused it as possibly older than its start. That refusal is intended.

`fixtest.Connect` waits until the port accepts a connection, and then waited 1 ms. The first guess was that the bridge's estimate of the clock skew used up that margin. A second reader refuted it: the skew is 0 on one host, and the bridge records its start before it listens.
The cause is unproven. Either the clock stepped back, or the connection reached the socket that had probed the port, which a parallel test's fork holds until its exec.

The wait is now 100 ms, which only makes either case rarer. No assertion changed. Waiting for the bridge's own log line would remove the second case, and is not done.
