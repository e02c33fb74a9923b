# A metadata node in an election was called the leader

**How it showed.** Tests that wait until all three metadata nodes serve went on while one was still catching up, which is how they found [another bug](killed-metadata-node-never-starts-again.md).
`/healthz` asks in the same way. It takes two nodes on one machine with the same port and different addresses, which `driftwood up` never makes.

**Cause.** A leader serves no clients, so it is known by its listening for followers. Only the port of that socket was compared.

**Fix.** Its address is compared too. A node that is known by a host name is still judged by the port alone, so that no health check waits for one more answer of a name server.

**Test.** `a_node_in_an_election_is_not_taken_for_a_leader_on_another_address_of_its_machine`.

**Cost.** None.
