# Bug 219: two fixes that were never confirmed on real processes (still unconfirmed)

**Found by** benchmarks on starved hosts: a stop of 115 s after two wipes ([retry-backoff.md](retry-backoff.md)), and one of 43 s with 32 gateways ([message-cost.md](message-cost.md)). Both have fixes, with tests in virtual time.

**Attempt.** `kiwara bench --workload workloads/peak.json --rate-scale 0.018 --gateways 32`, on 4 CPUs of a busy machine, was still connecting its traders when it was stopped after 240 s.
That host was too starved to show anything about the stop. The case of two wipes was not repeated. There is no expected-failure test.
