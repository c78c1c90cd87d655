# Bug 1211: SIGHUP skipped every command's shutdown

- **Symptom.** A closed terminal ended a FIX bridge without its cancel on disconnect. systemd counts death by SIGHUP as clean, so a node stayed down.
- **Cause.** Only SIGINT and SIGTERM were handled, and the first of them restored the default handlers.
- **Why adding SIGHUP to the list is not enough.** A terminal and its shell can each send one, and `timeout` signals both a process and its group, so the copy would end the shutdown. A handler also undoes `nohup`. And status 0 would still leave the node down.
- **Fix.** `platform/shutdown` handles all four signals for every command. Signals within 1 s of the first are copies, and SIGHUP never forces an exit. After SIGHUP or SIGQUIT the status is 128 plus the signal, so `Restart=on-failure` restarts the node.
- **Rejected.** Ignoring SIGHUP in servers: a bridge would keep trading after its terminal has closed.
- **Limit.** SIGKILL and SIGSTOP cannot be handled, and a process suspended by Ctrl-Z is expected back. A dead-man switch covers those.
- **Tests.** Those of `platform/shutdown`, and `TestFIXBridgeCancelsItsOrdersOnEverySignalThatEndsIt`.
