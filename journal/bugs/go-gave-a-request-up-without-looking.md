# Go gave a request up without looking for its answer

**Found by** reading, as a limit of [the rule for closed requests](../what-a-closed-request-is-owed.md).

**How it showed.** A Go program cancelled a `POST` in the instant of its write, while the server was down. The program was told `context canceled`, and the request arrived once the server was back.

**Cause.** Go's reader parks before the write, and nothing polls again until all goroutines have blocked or a time slice ends. A cancellation in between closed the connection with no look, which the host takes for a request that is sent and forgotten.

**Fix.** The SDK has `net/http` poll the connection before it cancels a request (`sdk/go/std/net/http/timeouts.go`). A read would do as a look too, but it could take a byte out of an answer that another goroutine is passing on. A read of no bytes never reaches the socket.

**Test.** The request `/instant` in `in_go_each_arrives_or_is_logged_and_none_is_sent_after_its_timeout`, which failed without the fix.

**Cost.** One host call for each cancelled request. Programs get it when they are built again.

**What is left.** A connection that a custom dialer has wrapped is not polled. Any other client that gives up without a look still counts as having closed (`expected_failure_a_request_that_is_given_up_before_any_look_is_not_sent_again`).
