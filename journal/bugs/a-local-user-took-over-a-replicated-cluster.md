# Any user of the machine could take over `up --replicated`

**How it showed.** A stranger connected to ZooKeeper, on a port that `ps` shows, and forged the leader's lease. It also deleted the only copy of the data
keys, after which no controller started and no checkpoint could be read.

**Cause.** ZooKeeper and BookKeeper cannot be taught the [node key](../loopback.md), and had TLS only under `--tls`, which also turns the API to https.

**Fix.** `up --replicated` always makes certificates, and the metadata, journal and store nodes use mutual TLS on every port but the one for metrics. The API
stays plain HTTP with the token, and the other nodes keep the node key (`--tls-for-stores-only`). `--insecure` gives the old behaviour.

**Test.** `replicated_stores_ask_for_a_certificate_by_default_and_the_api_only_for_the_token`.

**Cost.** On four busy cores, `up --replicated` takes about 13 s where it took 8, twice the CPU, and 1.4 GB of memory where it took 1.05. With Java's own TLS it took
21 s, so ZooKeeper's client port now uses BoringSSL, as the bookies do. Each event costs about half of [what TLS costs everywhere](../mutual-tls.md#what-it-costs); that was not measured again, and
the benchmarks were made without it. `cluster.json` gains `tls_for_stores_only`. A cluster that was made earlier stays as it is, and `up` says so.

With about a third of a core for the whole cluster, a restart of all nine stores at once stalled users for 36 s. So the fault tests and most tests of store nodes keep
the stores that they had, with `--insecure`. The fault tests that replicate were run once with TLS: that stall was the only failure, but for two whose namespace has no loopback for our tunnel to ZooKeeper.
