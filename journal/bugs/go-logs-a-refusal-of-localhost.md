# A Go program that dialled `127.0.0.1` logged that no rule allows `localhost`

**How it showed.** The connection got through, and the log said that it had been refused. With a rule for `tcp://*` on that port as well, it did not get through.

**Cause.** Go looks a name up before it dials, so it cannot tell the two apart, and asked the host for one and then the other. The host logged the first refusal, or matched the wildcard, which leads to no private address.

**Fix.** For a socket, a rule that names either stands for both, as it already did under `wasi:sockets`. A manifest could never have both on one port.

**Test.** `a_rule_for_either_name_of_this_machine_grants_the_other_and_no_refusal_is_logged`.

**Cost.** What that host call answers has changed. If neither is granted, Go's log still has a line for each.
