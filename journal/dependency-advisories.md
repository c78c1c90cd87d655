# Advisories of the dependencies

`govulncheck` 1.10.0 reported 14 reachable advisories in 0.5.0 built with Go 1.26.8. The database of these checks is the copy in the module `golang.org/x/vulndb` of 2026-11-05, so later advisories are unchecked.

| Build | Advisories |
|---|---|
| Go 1.26.8, with x/net 0.64.0 and x/crypto 0.60.0 | 10, all in the standard library. The database lists them as fixed in 1.26.9 or 1.26.10 |
| Go 1.27.3, with the same modules | None |

The Dockerfile now builds with 1.27.3. `go.mod` still accepts 1.26, so that a fresh machine with that release needs no download.
`scripts/build-release` checks each binary. A check of the source was tried first, but this `govulncheck` cannot type-check the standard library of 1.27.3.
