# A user read and replaced a program's state

**How it showed.** An independent review sent `/state` with `Host: localhost/.drift<TAB>wood` to a TypeScript program. `GET` returned its state, and `PUT` replaced it.

**Cause.** The anchor looked for the name in `Host` and in the path. The guest joined the two into a URL, and URL parsers drop tabs.

**Fix.** The anchor closes each way that we could find, for every language.

- `Host` may hold only a host and a port. Anything else gets a 400, in a call to a child too.
- The path is searched without what parsers drop, after four decodings and with its case folded. `/xdriftwood/state` is refused too, since a route may be a regular expression.
- A handshake offers only `websocket`. With `Upgrade: h2c, websocket`, a server that speaks HTTP/2 would have been given requests that nobody had read.
- After a 101, text in place of a frame breaks the connection. A second review found that Go's server goes on reading requests if a handler only sets that status, as one that lets its user choose a status does.
  The bytes 0x85 and 0xA0 count as text, since Python's `http.server` skips them before a method. So a malformed frame whose first two bytes are such is reset, and not answered by the program.
- An answer with `Driftwood-State` never reaches a user. That holds however a server routes, but it protects only against reading.

The TypeScript SDK decides by the raw target, and no longer by the parsed URL. Python's already decided by the connection.

**Tests.** `nothing_that_a_parser_drops_folds_or_takes_for_a_wildcard_hides_the_name`, `a_user_cannot_switch_to_a_protocol_whose_requests_the_anchor_does_not_read`,
`no_request_reaches_a_program_in_place_of_a_frame` and `no_user_can_ask_for_a_programs_state`.

**Cost.** A program that puts `Driftwood-State` on its answers to users now gives them a 502, which says why.
