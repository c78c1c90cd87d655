# Bug 1562: repeated close reports of a long backlog stop the network

- **Found by** `TestRun/client_faults` of `lab/bench` on one busy core, with `reveal_window_ms` 2,000 and `max_unsettled_batches` 100. No batch settled during the remaining 30 s or more of 7 of 12 runs.
- **Cause.** The grace after a start is six windows, so about 55 closes became due at once. Each matcher repeated every one of their reports, after 100 to 800 ms.
  A peer reads 8 reports per interval, or 40 a second, and votes share their connection. So the votes waited behind a growing queue, and no close was finalized to end the repetitions.
  The default backlog of 10 stays below the limit. Release 0.5.0 has the same loop, but was not run.
- **Fix.** Only the reports of the ten closes after the finalized one are repeated. Closes are finalized in order, so no later one is needed yet. Then 24 of 24 runs passed.
- **Options, not built.** Deferring the first transmission too would bound the closes per round of consensus, and so the throughput between distant sites. A higher limit would also be open to a faulty matcher.
- **Wrong guess.** A collapse of the gateway's history reads. The matchers' status showed cut 59 and close 3, and their logs the bypasses.
- **Test.** `TestRepeatedReportsOfALongBacklogAreReadAtOnce`. Without the fix, the limits would delay 1,050 reports.
