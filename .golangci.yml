version: "2"
run:
  allow-parallel-runners: true
linters:
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - intrange
    - modernize
    - nolintlint
    - revive
    - unconvert
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        # Formats and cryptography perform no I/O.
        formats:
          files: ["**/internal/protocol/**", "**/internal/crypto/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/platform/memory
            - kiwara.example/kiwara/internal/platform/parallel
        # Clearing is a pure function.
        clearing:
          files: ["**/internal/clearing/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/platform/memory
            - kiwara.example/kiwara/internal/platform/parallel
            - kiwara.example/kiwara/internal/clearing
        # Consensus knows nothing of the exchange.
        consensus:
          files: ["**/internal/consensus/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol/codec
        # The platform knows neither nodes nor their protocol.
        platform:
          files: ["**/internal/platform/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/platform
        # The runtime of a node knows no role. Package daemon joins the two.
        node:
          files: ["**/internal/node/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/platform
            - kiwara.example/kiwara/internal/node
        # A role imports no other role, and only the interfaces of its runtime.
        gateway:
          files: ["**/internal/gateway/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/node$
            - kiwara.example/kiwara/internal/node/fragment
            - kiwara.example/kiwara/internal/platform
            - kiwara.example/kiwara/internal/gateway
            # The indicative price of a call uses the pure price rule.
            - kiwara.example/kiwara/internal/clearing/auction$
            - kiwara.example/kiwara/proto
        # Only matchers order and clear.
        matcher:
          files: ["**/internal/matcher/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/node$
            - kiwara.example/kiwara/internal/node/fragment
            - kiwara.example/kiwara/internal/node/stagemeter
            - kiwara.example/kiwara/internal/node/archiving
            - kiwara.example/kiwara/internal/platform
            - kiwara.example/kiwara/internal/matcher
            - kiwara.example/kiwara/internal/clearing
            - kiwara.example/kiwara/internal/consensus
        # The ledger applies results and never computes one.
        ledger:
          files: ["**/internal/ledger/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/node$
            - kiwara.example/kiwara/internal/node/fragment
            - kiwara.example/kiwara/internal/node/stagemeter
            - kiwara.example/kiwara/internal/node/archiving
            - kiwara.example/kiwara/internal/platform
            - kiwara.example/kiwara/internal/ledger
        # Trader software uses only the public API.
        trader:
          files: ["**/client/*.go", "**/internal/trader/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/platform
            - kiwara.example/kiwara/internal/trader
            - kiwara.example/kiwara/internal/node/config
            - kiwara.example/kiwara/client
            - kiwara.example/kiwara/proto
        # The command line and the bridges are above the SDK, which imports none of them.
        frontend:
          files: ["**/internal/frontend/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: [{pkg: kiwara.example/kiwara/}]
          allow:
            - kiwara.example/kiwara/internal/protocol
            - kiwara.example/kiwara/internal/crypto
            - kiwara.example/kiwara/internal/platform
            - kiwara.example/kiwara/internal/trader
            - kiwara.example/kiwara/internal/node/config
            - kiwara.example/kiwara/client
            - kiwara.example/kiwara/proto
            - kiwara.example/kiwara/internal/frontend
        # Only cmd/kiwara, which wires in the faults of a test network, imports test equipment.
        production:
          files: ["**/internal/daemon/**", "**/internal/operator/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: kiwara.example/kiwara/internal/lab
            - pkg: kiwara.example/kiwara/internal/localnet
    gocognit:
      min-complexity: 30
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
