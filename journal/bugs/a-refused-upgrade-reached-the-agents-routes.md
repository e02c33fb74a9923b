# A refused upgrade had reached the agent's own routes

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** An agent with no handlers and no `[upgrade]` noted every path that it was asked for. After the refusal it had noted `.driftwood/state`.

**Cause.** With no section the host sent no plan, and an SDK passes such a request on.

**Fix.** The host always sends a plan, an empty one if need be. An SDK's answer to that means that there are no handlers. This reaches the programs of 0.5.0 too.

**Tests.** The upgrades of the templates, in `languages/upgrades.rs`.

**Cost.** A route for the state that is not in the project's own source no longer gets the request.

## Go

A Go program with no handler still got the request, in whatever route takes every path. The SDK now answers it in front of the program's router, unless the program may have a handler.

| How to tell | Why or why not |
|---|---|
| Ask its `ServeMux` for the pattern | Other routers, and a plain `if`, have handlers too. To refuse those would leave a program on its code for life. |
| Search the binary for the path | Go compiles a short comparison into numbers, and a router may join the path from its steps. |
| Search the project's sources at the build | A library may have the handler, so this takes a second `go list` of every dependency. |
| **Search the program's constants for `Driftwood-State`** | Chosen. A handler must put that header in its answers. The SDK puts its own copy of the name together at run time. |

**Test.** `a_program_with_no_handler_never_sees_the_request_of_an_upgrade`, which failed without the fix.

**Cost.** One search of a few megabytes, at a program's first upgrade. A handler that computes the header's name is no longer found. Programs that 0.5.0 built still get the request.
