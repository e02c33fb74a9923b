# Review of the last changes for 0.5.0

2027-01-10. An independent review read the day's changes to the product, and every test that they changed. It ran nothing.

## What it found

| | Cause | Fix |
|---|---|---|
| A backlog of lists could keep the leader from accepting connections | Lists came before `accept`, and may take half of a tick. A leader whose other work took the other half never got that far, so nodes that dialled again would have been evicted. [The fix for the storm](bugs/a-full-fleet-evicts-itself.md) had brought this in. | `accept` comes first, unless lists are owed their turn. It has no test of its own, since the simulation's leader takes no time. |
| A plain `rollback` could still give programs code that they had never run | Programs go from revision 1 to 2. Other code is deployed as 3, and that of 2 again as 4. Only revisions after the target were asked where their programs had come from, and nobody had come to 4. | Every revision with that code is asked. That also refuses a few sound rollbacks, which then need `--to`. The test is `a_rollback_sees_where_programs_were_before_code_that_has_been_deployed_again`. |
| A fork could lack answered input without being told to | More of a request's body never counted as an input. An agent that answers a body line by line could have many answered lines in its last turn, and a plain `fork` began before them all. | Bytes that arrive after the answer has begun join the turn, so `fork` lists the choices. The mark is journaled, so no replay changes. The test is `a_turn_is_joined_by_more_of_a_body_only_once_its_answer_has_begun`. |

It found nothing in the lists' room and order, mute executors, the threads for the API and for handshakes, P-256, ticks for half of a link, Go's dial or TypeScript's backreferences.

## The changed tests

The simulation's guest that waits for a request, Go's test of the network and the probe's hoard of sockets are as strict as they were. The two checks of 503s are stricter. Two tests are slightly weaker:

- The judge of histories trusts the product's own mark on the way back from an upgrade, so a point that was marked wrongly would pass.
- The dashboard's test of releases names the revision, and no longer clicks on a rollback with the default one.
