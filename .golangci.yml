version: "2"
run:
  allow-parallel-runners: true
linters:
  enable:
    - copyloopvar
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
