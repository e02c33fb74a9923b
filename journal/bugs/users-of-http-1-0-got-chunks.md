# Users of HTTP/1.0 got chunks

2027-01-09. Found by an independent review of the clients, made by a model.

**How it showed.** A client of HTTP/1.0 found the sizes of chunks in the body of any answer of `serve` that took over a second.

**Cause.** Without chunks, only a reset can show that a body is cut, and a guest cannot send one. [Two attempts in the guest](typescript-socket-never-connected-again.md) failed on that.

**Fix.** The anchor can. It takes the chunks apart for such a user, closes after the last one, and resets if that never comes. This serves every language, and needs no new build.
`serve` no longer holds an answer back for a second to learn its length.

An anchor hands such a session over with one more list at the end of level 3's state. A successor of 0.4.0 could not go on with it, so an answer that is under way then is reset.

**Tests.** `a_user_of_http_1_0_gets_no_chunks_and_a_reset_if_the_last_is_missing`, `an_answer_in_http_1_0_goes_on_without_chunks_or_else_is_reset`, and
`a_typescript_program_opens_websockets_takes_uploads_and_sees_users_leave`.

**Cost.** That reset, when an anchor is rolled back. Trailers are dropped, as HTTP/1.0 has none.
