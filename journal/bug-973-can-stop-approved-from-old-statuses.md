# Bug 973: can-stop approved from old statuses

**Found by** an independent test of the recovery tools.

**Symptom.** With one hung target, `can-stop` approved the stop of a matcher 4.6 s after another had died.

**Cause.** The fix of bug 925 waited a second `--timeout` for the hung target after it had read the statuses.

**Fix.** If a target fails, an attempt asks the others again, and uses those statuses. It reads the amendments from the same targets, without another wait for the failed one.

**Limits.** If a further target hangs during that second read, the statuses are one `--timeout` old.

**Cost.** One more request per target while one fails.

**Test.** `TestCanStopNoticesAFailureWhileItAwaitsAnotherTarget`. The tester's case is now refused.
