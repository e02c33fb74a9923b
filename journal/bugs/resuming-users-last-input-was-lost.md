# A resuming user's last input was lost

**Found by** an independent review of the clients. The journal had admitted that a goodbye was not confirmed.

**How it showed.** A program that answered 202 and then read a 5 MiB upload got 256 KiB and a clean end. `open`, a message and `bye` on a new socket gave the program only the end.
What a page sent from `pagehide` never arrived.

**Cause.** The goodbye was no part of the stream. The client said it ahead of its unsent bytes, and never repeated it. The anchor acted on it ahead of the frames that waited for the answer's head,
and dropped a stream that it had not announced yet. The client's own `pagehide` listener ran before the page's.

**Fix.** An end is the last byte. Both clients send `bye` behind all input, and repeat both on new sockets until the anchor closes with 1000, which it now does only once the end is journaled.
The anchor keeps the stream beyond its socket until the end is on its way. A page that unloads says `leaving`, which makes the socket's end the goodbye.
`end` says whether a program that has closed only its output still reads.

**What was rejected or failed.** All by reasoning. Taking the browser's Close 1001 for the goodbye: a balancer that restarts may send that code too, and would end every connection.
Running the client's listener last: no order of listeners is certain. A new message to confirm: 0.4.0 anchors already answer `bye` with 1000, so the close code needs no negotiation.

**Tests.** `a_goodbye_is_confirmed_only_once_the_program_has_it`, `the_last_frames_of_a_user_who_has_gone_wait_for_the_program_and_its_head`, `the_client_follows_the_protocol_over_scripted_sockets`, `the_client_gives_what_chromiums_own_classes_give`.

**Cost.** A socket lives one commit longer. With no network, a Node process stays for 10 s after its last close, or for the window if input is unconfirmed. A 0.4.0 anchor ignores `leaving`, so there the program waits for the window.

**The fix had a bug,** which seed 19 of `ResumingAnswers` and seed 94 of `Resuming` showed. If the first goodbye arrived and its confirmation was lost, the program refused the repeat, as it should. The anchor answered every such refusal
with "try another socket", so the client went round for its whole window. It now passes the refusal on (`a_repeated_goodbye_that_the_program_refuses_is_not_asked_for_again`).
