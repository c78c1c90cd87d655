# Consensus: leader failures and recovery

The target leaves 150 ms for everything but the batch interval and the reveal window, and each batch needs two
consensus decisions. Two of seven leaders may be dead or lying, so any timeout that recurs sets the p99.

## Choices made without a measurement

- **Unsigned proposals.** A signed proposal has to be synced before it is sent, or a restarted leader incriminates
  itself. The connection already authenticates the leader, and its notarize vote is evidence enough. That leaves two
  serial syncs per block instead of three.
- **Callbacks for payloads, returned output for I/O.** The first sketch returned finalized blocks in the output. One step
  can finalize a block and validate its child, and the application would then have validated against a stale state.
- **The timeout follows the time from a member's own vote to finalization.** Measuring from the moment that a marker is
  due would let a slow leader raise its own timeout.

## What each rule gained

Two consecutive leaders are cut off silently, in consensus alone, with a 120 ms minimum timeout
(`TestFailedLeadersAddNoSteadyStateLatency`, worst latency in virtual time):

| Version | Worst latency |
|---|---|
| Double on every expiry; skip a leader that missed a whole rotation | 413 ms |
| The first f leaders get the same timeout | 278 ms |
| Also skip a leader that missed a view more than one timeout ago | 8 ms |

The last rule helps only if a view ends between the failure and the leader's turn. Otherwise 278 ms remains.

The whole system in the simulator, 20 s after two consecutive leaders turn faulty, six seeds, virtual time. Healthy is
p99 367 ms with a longest gap of 353 ms. Each row includes the ones above it.
`go run ./internal/simulation/simulate seeds --count 0 --no-small-limits -- -bench ProtocolLatency -benchtime 6x`

| Change | Fault | p99 before, after | Gap before, after |
|---|---|---|---|
| Evidence costs the maximum penalty | equivocate | 675, 367 ms | 654, 419 ms |
| Votes for another block count towards the f + 1 that end a view | equivocate | 367, 366 ms | 419, 355 ms |
| The penalty quadruples instead of doubling | slow-leader | 433, 407 ms | 471, 478 ms |

An equivocating leader was the most expensive fault because of my own rule that a proposal doubles the view's deadline.
I kept that rule, since without it every fsync spike wastes a view. I rejected dropping the extension on a single
dissenting vote: one liar could then remove it from every view.

## Wrong guesses

- An empty block was due at once if the member had not voted finalize in the *previous* view. After every skipped leader
  that proposed a needless block while the parent's finalization was in transit: 625 blocks for 600 payloads. The
  rule now looks at the parent's view.
- Penalties looked harmless, because each member holds at most f. But five members can hold different ones, and two liars
  that always vote nullify complete f + 1 against every leader. Penalties are ignored after a rotation without a finalization.

## Recovery

The first design asks four peers, adopts the votes that they show, and abstains until "a view begun after the restart" is
finalized. Four answers cannot identify such a view: two liars and the two correct members that missed the last
certificates can all claim an old one. An abstaining member needs five others to make progress anyway, so it waits for five
answers, and one of those has seen the view before its last vote. Abstaining also makes adopting votes unnecessary.
The abstention is logged, because otherwise a second restart would find a non-empty log and trust it.

The cost: a wiped matcher counts as a fault until it has seen a finalization, so it cannot help while two others are dead.

## Forwarding certificates only when needed

Each matcher sent 24 consensus messages a view, and half were certificates that every peer was about to form by itself. If all seven votes
arrive, five came from correct members, who sent them to everyone, so nothing is forwarded. Otherwise the certificate leaves after 15 ms.
Nullifications still leave at once. The two votes that arrive after a certificate are not verified unless they become evidence, which saves
about 4 of 12 verifications a view. These are counts; the CPU gain was not measured by itself.
