# A node ended when its log reader exited

- **Found by** an independent check of earlier reports.
- **Symptom.** A matcher, a ledger node and a gateway each ended at their next log line. systemd is reported to count that as a clean exit, which it does not restart.
- **Cause.** Go ends a process with SIGPIPE at a write to a broken stdout or stderr, unless the program handles the signal.
- **Fix.** The nodes and the FIX and REST bridges handle it, so the write fails and the process continues. Other commands still end quietly in a pipeline.
- **Cost.** Log lines are lost while nobody reads them.
- **Test.** `TestServersSurviveAWriteToAClosedLog`.
