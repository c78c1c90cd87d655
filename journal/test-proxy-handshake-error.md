# A TypeScript test file failed although its tests passed

- **Symptom.** `unrevealed.test.ts` failed once at file level, at a load average near 100.
- **Cause.** The test proxy terminates its sockets when a test ends. One that still awaits the gateway's handshake then emits an error, which had no listener. In that file a client redials the proxy shortly before a test ends.
  This produces a failure at file level on demand. That it caused the one observed is an inference.
- **Fix.** An error on either socket closes the other.
- **Test.** `sdk/typescript/test/proxy.test.ts`.
