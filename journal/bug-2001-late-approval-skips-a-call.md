# Bug 2001: a late approval skips a call

## Cause

`market create --call-for 3s --propose 1h`, approved after 4 s, reported `ok` twice and opened the market without a call. `market schedule 1 +2s=call +4s=closed --propose 1h`, approved after 3 s, scheduled only the close,
and explained the other's `invalid_time` as an expired order. The times are fixed when the proposal is built, but its deadline was independent of them.

## Options

| Option | Result |
|---|---|
| Times relative to the last approval | Holders would approve a time that they do not know, and it needs a new format |
| Reject a past `call_until_ms` in the rules | The listing before it still runs, and a past time is how a call is ended |
| The CLI ends the proposal at the first time that it names | Chosen. A late approval gets `invalid_time`, and nothing runs |

SDK users choose the deadline themselves. `TestRoles` covers both commands.
