version: "2"

run:
  build-tags: [field]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - exhaustive
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        cores:
          files: ["**/internal/{device,ledger,planner,shard,plan,checkin,contract,settlement,fleet}/*.go", "!$test"]
          deny:
            - {pkg: os, desc: a pure core has no disk}
            - {pkg: net, desc: a pure core has no socket}
            - {pkg: prearm/internal/clock, desc: time is an argument}
    exhaustive:
      default-signifies-exhaustive: true
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: time is an argument}
  exclusions:
    presets: [std-error-handling]
    rules:
      - path-except: ^internal/(device|ledger|planner|shard|plan|checkin|contract|settlement|fleet|topology)/
        linters: [forbidigo]
      - path: _test\.go$
        linters: [forbidigo]

formatters:
  enable: [gofumpt]
  settings:
    gofumpt:
      module-path: prearm

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
