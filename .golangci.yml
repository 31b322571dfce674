version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bidichk
    - bodyclose
    - copyloopvar
    - errorlint
    - funlen
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - intrange
    - makezero
    - mirror
    - misspell
    - modernize
    - nilerr
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - predeclared
    - reassign
    - revive
    - sloglint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        # A failed write to a terminal, a buffer or a departed HTTP client leaves nothing to do.
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    funlen:
      lines: 100
      statements: 60
    gocognit:
      min-complexity: 30
    gocritic:
      # Appending to a reused buffer's prefix is the normal way to build a packet.
      disabled-checks: [appendAssign]
    modernize:
      # A loop that removes elements, or runs per packet, is clearer and cheaper with an index.
      disable: [slicesbackward]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB"
        - name: early-return
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: increment-decrement
        - name: indent-error-flow
        - name: receiver-naming
        - name: superfluous-else
        - name: time-equal
        - name: unexported-return
        - name: unreachable-code
        - name: unused-parameter
          arguments:
            # A state machine's methods all take the time, whether or not they need it.
            - allowRegex: "^(_|now)$"
        - name: var-naming
    sloglint:
      static-msg: true
      key-naming-case: snake
  exclusions:
    rules:
      # A deferred Close releases a resource that was only read. Writers check Close explicitly.
      - linters: [errcheck]
        source: "^\\s*defer .*\\.Close(Now)?\\(\\)"

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [example.com/meshrelay]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
