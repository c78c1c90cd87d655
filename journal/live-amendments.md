# Changing the rules of a running network

## Problem

Release 0.2.0 had one version number for every format, a network ID that changed when a Go struct gained a field, and parameters that
were fixed for ever. Its amendments are files that each node loads at a restart. That is tolerable for keys: a node without the file rejects
certificates and stops. For rules it is not. A matcher without the file computes a different result and signs it, and with three such matchers
no result gets five signatures.

## Options

These were compared on paper. Only the last was built.

| Option | Defect |
|---|---|
| Signed files, spread by gossip | Nothing tells a matcher that it lacks one. An amendment that is released just before its batch splits the matchers |
| Five running matchers sign "stored, and the batch is not yet cut" | Two faulty matchers can complete the certificate in private. The three correct signers must then wait for ever, or risk its release after the batch |
| The amendment count in cut and result headers | Clients of 0.2.0 verify those bytes. It detects a disagreement but does not prevent one |
| An operation inside a batch | It is known only after clearing, but the reveal mode is needed when a block is evaluated. It would also need a trader and a gateway |
| A block carries it | Only matchers follow blocks, so the others need a proof: f + 1 confirmations. A network that has stopped cannot be amended this way |

## What was not obvious

- A lagging matcher evaluates notarized blocks before it sees their finalization, so adopting an amendment at finalization is too late. The minimum
  lead of `max_unsettled_batches` + 3 makes the cut before the effective batch a proof that the carrying block is final.
- The first version verified signatures with the keys as of the effective batch, like the amendments of members. A key replacement that is signed later
  but takes effect earlier would then have invalidated an amendment in force. `key_batch` pins the keys, and a block also checks that they are still current.
- A block's validity must not depend on the release. If old matchers rejected a change that they do not know, every view of an upgraded leader could fail
  until the effective batch. So a change is a kind with string arguments, which any release can verify, store and forward.
- The backlog bound, the expiry limit, the snapshot interval, the quota and the gateways' capacities size stored structures and proofs of settlement, so they stay fixed.

## The network ID

The ID of an existing network is the hash of what `encoding/json` wrote for the structs of 0.2.0. Tagging every new field `omitzero` preserves it, but
only until someone forgets the tag or reorders a struct. The ID now comes from a frozen list of field names, followed by any later fields that are not zero.
Hashing the file's bytes was not an option, because reformatting a genesis has never changed its ID.

## Replacing a matcher

A matcher's key changed only through the older amendment type, which every node had to load at a restart before the effective batch. The kind `matcher`
does it live. Its members are kept in the periods, so a recovery that advances pending amendments advances them too, and they follow the stored amendments of the older type.

Wrapping an amendment of the older type in a live one would have kept clients of 0.3.0 working, but its signatures are not known while the outer ones are collected,
so operators would sign twice.

## One kind for every member

I had assumed that too many arrays were sized by the gateway count at the start to add a gateway live. Only one was, the gateway's table of resends. Everything that is signed
already used `GatewayCountAt`, and the links already followed added ledger nodes. The kind `member` therefore replaced `matcher` before its release, and nothing creates the older type.

| Consequence | Decision |
|---|---|
| A new client whose file lists only moved gateways cannot ask one for the amendments | The network file can hold live amendments. It omits those after the last change of a member, because 0.3.0 refuses an unknown field |
| A client dials a moved gateway's new address as soon as it is confirmed | As with the older type. It uses the other gateways until the move |
| The older type could repair the addresses of a stopped network, and change members under rules 1 and 2 | Both are lost. DNS names cover the first, and an amendment to rules 3 the second |
| A ledger node announced to an added gateway up to a second before it had a link, and logged an error | That now counts as a message to a disconnected peer |
