# Bug 401: small anonymous frames exhausted a gateway's memory

**Found by** an independent stress test of the gateway.

**Symptom.** 37 MiB of 16 KiB frames, each with 4,096 empty queries, took a gateway from 41 MiB to over 3 GiB.

**Cause.** Every frame was decoded at once, to about 80 times its length, and a throttled session kept eight. Frames of up to 16 KiB reserve no budget. Empty credentials in one `Authenticate` expanded in the same way.

**Fix.** A waiting frame holds decoded only the messages with envelopes or reveals, whose size follows from their length. Each run of other messages stays encoded, and a message is decoded again when its turn comes and dropped again if its charge suspends the session.
The whole frame is still validated first. Charging the decoded size to the input budget was rejected, because one anonymous client could then get the others' small frames refused.

An independent attempt to break it alternated empty reveals with empty messages, and still took 2.6 MiB per connection. So after 16 entries of a frame, small messages with envelopes or reveals stay encoded too.

**Cost.** A query is decoded twice, or three times if it is throttled. Envelopes and reveals are decoded once, off the event loop, as before.

**Test.** `TestWaitingFrameHoldsLittleMoreThanItsLength` measured 1.2 MB per 16 KiB frame without the fix.
