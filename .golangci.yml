version: "2"

run:
  build-tags: [field, audit]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - exhaustive
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        shipped:
          files: ["!**/internal/{sim,demo,cli}/**", "!**/experiments/**", "!$test"]
          deny:
            - {pkg: prearm/internal/sim, desc: what runs in earnest must not depend on the simulator}
        checker:
          files: ["**/internal/sim/check/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, prearm/internal/sim/history, golang.org/x/]
    exhaustive:
      default-signifies-exhaustive: true
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofumpt]
  settings:
    gofumpt:
      module-path: prearm

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
