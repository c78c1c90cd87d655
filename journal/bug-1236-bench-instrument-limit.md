# `kiwara bench` could not list 13,992 instruments, and `BenchmarkMatcher` panicked

- **Cause.** Symbols count from AAA, and the 13,992nd is USD, the quote asset's. The benchmark built an event loop without `PeerLimits`, which the escrow stage uses.
- **Fix.** That one symbol is USD1, so the others keep their bytes. The benchmark passes `NoPeerLimits`.
- **Tests.** `TestGenesisWithEveryThreeLetterSymbolIsValid`, and `TestBenchmarkMatcherRuns`, because nothing else ran the benchmark.
