version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - intrange
    - misspell
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        curves: # Arithmetic on curves stays in the packages that a cryptographer would be asked to read.
          files: ["$all", "!$test", "!**/sig/*", "!**/elgamal/*", "!**/shuffle/*", "!**/internal/base/bulk/**", "!**/internal/base/group/*",
                  "!**/internal/officials/vault/*", "!**/internal/lab/**"]
          deny:
            - pkg: github.com/oasisprotocol/curve25519-voi/curve
            - pkg: github.com/oasisprotocol/curve25519-voi/primitives/x25519
            - pkg: filippo.io/edwards25519
            - pkg: github.com/cloudflare/circl
            - pkg: referendum/internal/base/bulk/ifma
            - pkg: referendum/internal/base/bulk/lookup
        files:
          files: ["$all", "!**/internal/base/durable/*"]
          deny:
            - pkg: github.com/google/renameio
              desc: use durable.Replace, which also syncs the directory
    forbidigo:
      forbid:
        - pattern: ^bulk\.ExposeSecrets$
          msg: it ends constant-time arithmetic for the whole process, so only simulated voters may call it
        - pattern: ^http\.(DefaultClient|DefaultTransport|ProxyFromEnvironment|Get|Head|Post|PostForm)$
          msg: it can show a proxy's password, so use transport.Web
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allow-types-before: "*testing.T,*testing.B,testing.TB"
        - name: error-return
        - name: error-strings
        - name: exported
          arguments:
            - disable-stuttering-check
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unused-parameter
        - name: var-naming
  exclusions:
    presets:
      - std-error-handling # Close and Print; code that writes a file checks Sync
    rules:
      - path: ^internal/lab/|_test\.go$
        linters: [forbidigo]

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - referendum

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
