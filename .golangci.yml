version: "2"

run:
  build-tags: [field, audit, kubernetes]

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
        public:
          files: ["${base-path}/{api,battery,device,protocol}/**", "!$test"]
          deny: [{pkg: prearm/internal, desc: what others import must need nothing internal}]
        core:
          files: ["**/internal/core/**", "!$test"]
          list-mode: lax
          allow: [prearm/internal/core]
          deny: [{pkg: prearm/internal, desc: "imports run one way: see internal/README.md"}]
        shard-parts:
          files: ["**/internal/core/{availability,deposit,directive,earnings,extract,filing,logbook,metering,moves,proof,roster}/**"]
          deny: [{pkg: prearm/internal/core/shard, desc: a shard is made of these packages and passes them what they need}]
        sys:
          files: ["**/internal/sys/**", "!$test"]
          list-mode: lax
          allow: [prearm/internal/sys]
          deny: [{pkg: prearm/internal, desc: "imports run one way: see internal/README.md"}]
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          list-mode: lax
          allow: [prearm/internal/cluster, prearm/internal/sys]
          deny: [{pkg: prearm/internal, desc: "imports run one way: see internal/README.md"}]
        agent:
          files: ["**/internal/agent/**", "!$test"]
          list-mode: lax
          allow: [prearm/internal/agent, prearm/internal/sys]
          deny: [{pkg: prearm/internal, desc: "imports run one way: see internal/README.md"}]
        node:
          files: ["**/internal/node/**", "!$test"]
          list-mode: lax
          allow: [prearm/internal/node, prearm/internal/core, prearm/internal/cluster, prearm/internal/sys]
          deny: [{pkg: prearm/internal, desc: "imports run one way: see internal/README.md"}]
        sim:
          files: ["**/internal/sim/**", "!**/internal/sim/{thief,virtual}/**", "!$test"] # a stolen node speaks on the mesh, and a bench makes one
          list-mode: lax
          allow: [prearm/internal/sim, prearm/internal/node, prearm/internal/core, prearm/internal/sys]
          deny: [{pkg: prearm/internal, desc: "imports run one way: see internal/README.md"}]
        checker:
          files: ["**/internal/sim/check/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, prearm/internal/sim/history, golang.org/x/]
    misspell:
      ignore-rules: [mosquitto]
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
