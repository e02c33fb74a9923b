# One host's silent name server stopped every program's effects

**How it showed.** A program made 6,000 calls to a host whose name server did not answer, and was stopped. Another app's call to a healthy host then waited for 86 s.

**The cause.** Each dial put a `getaddrinfo` on Tokio's one pool of blocking threads. It cannot be cancelled, so it stayed there after its effect had gone, and every other lookup queued behind it.

**The fix.** All who want one name share one lookup, on a thread of its own (`anchor/src/resolver.rs`). So a dead name costs one thread, and manifests bound the names. Under a wildcard the program
chooses the names, so there it may have 8 lookups running and its app 512. A lookup counts until its thread ends, whether or not anybody still waits for it.

**Tests.** `calls_to_a_host_whose_name_server_is_silent_share_one_lookup_and_hold_up_no_other` and `names_that_programs_choose_and_give_up_use_only_their_own_and_their_apps_share`.

**The cost.** A thread is started for each lookup; not measured. A program with 8 silent names under a wildcard waits with its ninth, and so does an app with 512.
