# A release

**Today** `deploy/release` builds programs, packages, images, bills of materials, notices and checksums, and `deploy/check-release` tries them in CI. [The guide](../docs/installing.md) says what is in one.

## The problem

There were packages and checksums, but their version was `0.0.0` and a date. They had two of our dependencies' licences, and none of the Go modules'. The meter had no unit. Only the top of `docs/` was packaged, so 96 of its 162 links were dead.

## Choices

| question | chosen | what lost |
|---|---|---|
| The version | A number in the source, and the commit that Go stamps | A git tag: a copy without tags then has no version. The changelog's newest heading, put in by the linker: a build from source then has another version than the package |
| The bill | cyclonedx-gomod reads each finished program. We add uPlot and the font, which Go cannot see | Our own CycloneDX from `jq`, as in [the shelved work](shelved-work.md). Reading `go.mod`, which lists what only tests use, and knows nothing of the bridge |
| The notices | The licence files of each module that the finished program names, subfolders included | go-licenses, which we did not try: it reads source, and the bridge's is another tree with its own versions. Only each module's top folder: several hold the code of others further down |
| The image | go-containerregistry, on an empty base | A Dockerfile needs an engine, so CI could not build it. Writing the manifest ourselves |
| The tools | A module of their own, `deploy/tools`, pinned by its `go.sum` | Asking people to install them |
| The documents | All of `docs/` and `journal/`, laid out as in the checkout. A link into the source becomes its path, as text | Following links until none is dead puts source code in a home's package. A list of files goes stale. Links to the web need a public address |

The links are checked by the checkout's own test, run inside each unpacked package, so there is one idea of what a link is.

The image has no root certificates, since we would have to take them from somewhere and keep them fresh. Only sign-in needs them, and the guide says to mount the machine's.

## What was run

| trial | result |
|---|---|
| Both packages, with `apt-get`, in a fresh Debian 12 `chroot` | They installed and were removed. The demo, as the user `prearm`, settled 2,000 records with none missing |
| `git clone file://...`, `go install ./cmd/...`, and the clone deleted | The same |
| One commit built twice, in other folders | Every checksum was the same |
| A picture taken out of a package | The check named the dead link |
| The image, unpacked by skopeo and umoci | Five nodes formed a cluster with two to spare. Each was in a `chroot`, as an ordinary user, with the Compose file's command and address |
| `docker-compose config` | It accepted the file |

**Not run:** the machine had no Docker engine and no running systemd, and is not ARM. So no engine has loaded the image or started the Compose file, and no unit has run in its sandbox.

**Two mistakes.** nfpm dates a tree of files by the files, whatever `SOURCE_DATE_EPOCH` says, so the packaged documents bore the time of the build. And the three processors were built in turn, though linking and packing use one core each. They are built side by side. On two busy cores a release takes 40 s with Go's cache warm. After a change to a core it took 166 s with its check, of which the demo is 28 s.
