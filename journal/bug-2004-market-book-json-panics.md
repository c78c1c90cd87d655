# Bug 2004: `market book --json` panics

`printChange` passed a pointer to `printObject`, which reflects on a struct. Only the table had a test. The command now passes the value, and the test of the table also runs `--json`.
