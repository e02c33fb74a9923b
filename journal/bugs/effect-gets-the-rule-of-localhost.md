# An effect to 127.0.0.1 followed the rule for `localhost`

**How it showed.** A manifest had a rule for each name on one port, with `retry = "never"` for 127.0.0.1. A Go program's request to 127.0.0.1 reached the server eight times.

**The cause.** Guests look `localhost` up as 127.0.0.1, since servers listen on it. A dial sees only that address, so the Go SDK tries both names, in one order.

**The fix.** No order is right, since a library may look the name up long before it dials. So `deploy` refuses rules for both names on one port, as it does two rules for one host.

**Tests.** The table of refused manifests in `controller/src/manifest.rs`.

**The cost.** Such a manifest no longer deploys.
