# Bug 2360: a reseal shows whether a size class was raised

A [second reader](review-of-release-changes.md#the-last-three-changes) of bug 2340 found it. [Narrow padding](narrow-padding.md) raises the size class of a body that needs over 24 bytes per slot, which looks like a body with more operations.
After `wrong_epoch`, both SDKs computed the class and the padding again for the same nonce. If the two versions differed in their class, a gateway learned before the cut that the body has such a long operation, for instance a good-till-time order. No release had narrow padding.

| Option | Result |
|---|---|
| Keep the padding of the first compact version | The reader's proposal. It leaves the switch between reveal modes, because an envelope with trader reveals is never raised |
| Keep the first version's size class, and pad a reseal wide | Chosen. A class only bounds the body, and a wide length shows only the class and the quota's slots, which the first version showed too |

`TestResealedEnvelopeKeepsItsSizeClass` covers a new epoch and both switches of the mode. Without the fix it fails at the switch to trader reveals, from class 2 to class 1.
The TypeScript SDK's test of the compact vectors checks the same for `PaddingChoice` and `sealEnvelope`, but not through a connection.

A second reader found that my first fix also kept the class when Go's reseal removes the operations of callers that have timed out, so the unused slots would have counted as failed operations.
Such a body now gets the class of its remaining operations (`TestResealWithoutExportedOperationsLowersTheSizeClass`). A lower class then shows that operations were removed, as before, and not whether the first was raised. Nobody else has read this correction.
