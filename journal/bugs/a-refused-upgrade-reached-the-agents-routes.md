# A refused upgrade had reached the agent's own routes

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** An agent with no handlers and no `[upgrade]` noted every path that it was asked for. After the refusal it had noted `.driftwood/state`.

**Cause.** With no section the host sent no plan, and an SDK passes such a request on.

**Fix.** The host always sends a plan, an empty one if need be. An SDK's answer to that means that there are no handlers. This reaches the programs of 0.5.0 too. Go has no SDK in front of its server, so a Go program still sees the request.

**Tests.** The upgrades of the templates, in `languages/upgrades.rs`.

**Cost.** A route for the state that is not in the project's own source no longer gets the request.
