# An upgrade dropped messages that a slow user had not read

**How it showed.** A program had sent 266,666 messages, and its user read slowly. After `upgrade`, 70,639 never came, and the socket went on. Python lost its last 16 KiB.

**Cause.** What the host has no room for waits in the guest's memory. The host asked only whether its own output ended with a whole message.

**Fix.** The old code is busy while over half of any stream's send buffer is unacknowledged, raw connections included. A guest with more to write would have filled
it further. It is also busy while a raw connection has no anchor yet, since that would not be handed over.

**Tests.** `old_code_is_not_asked_while_a_user_is_behind_with_its_messages` and `old_code_is_not_asked_while_a_server_is_behind_with_a_raw_upload`.

**Cost.** An upgrade waits for a slow reader, and is refused after `--wait`.
