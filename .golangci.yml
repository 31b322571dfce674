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
    - depguard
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
    depguard:
      rules:
        core:
          files:
            - "**/internal/base/**"
            - "**/internal/protocol/**"
            - "**/internal/link/**"
            - "**/internal/attendee/**"
            - "**/internal/speaker/**"
            - "**/internal/server/**"
            - "**/internal/recording/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/driver, desc: the core performs no I/O}
            - {pkg: example.com/meshrelay/internal/app, desc: the core performs no I/O}
            - {pkg: example.com/meshrelay/internal/testbed, desc: the core performs no I/O}
        shared:
          files:
            - "**/internal/base/**"
            - "**/internal/protocol/**"
            - "**/internal/link/**"
            - "**/internal/recording/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/attendee, desc: shared packages import no role}
            - {pkg: example.com/meshrelay/internal/speaker, desc: shared packages import no role}
            - {pkg: example.com/meshrelay/internal/server, desc: shared packages import no role}
        protocol:
          files:
            - "**/internal/protocol/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/link, desc: connections are built on the protocol}
        product:
          files:
            - "**/internal/app/**"
            - "**/internal/driver/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/testbed, desc: the product does not import the testbed}
        attendee:
          files:
            - "**/internal/attendee/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/speaker, desc: roles do not import each other}
            - {pkg: example.com/meshrelay/internal/server, desc: roles do not import each other}
        speaker:
          files:
            - "**/internal/speaker/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/attendee, desc: roles do not import each other}
            - {pkg: example.com/meshrelay/internal/server, desc: roles do not import each other}
        server:
          files:
            - "**/internal/server/**"
            - "!$test"
          deny:
            - {pkg: example.com/meshrelay/internal/attendee, desc: roles do not import each other}
            - {pkg: example.com/meshrelay/internal/speaker, desc: roles do not import each other}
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
