# Journal and store nodes expected an address's reverse name in its certificate

**How it showed.** An independent review put `127.0.0.1 localhost.localdomain localhost` in `/etc/hosts`, and `up --replicated` never started: journal and store nodes
logged "No subject alternative DNS name matching localhost.localdomain found". Any TLS deployment whose `--metadata` has IP addresses with PTR records takes the same path.

**Cause.** Before each connection, ZooKeeper's Java client looks the address up in reverse to name a SASL principal, even if no SASL is set up.
Java keeps the answer in the address, and TLS then checks the certificate against that name. So it also accepted a certificate that had only the reverse name.

**Fix.** `-Dzookeeper.sasl.client=false`. The certificate is checked against the name or address in `--metadata`, as our own client checks it.

**Test.** `a_replicated_cluster_starts_where_its_address_has_a_name_that_no_certificate_has`.

**Cost.** None.
