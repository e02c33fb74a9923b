# A local cluster refused its owner's token on a socket that was bound to a device

**How it showed.** Without TLS, a call such as `curl --interface lo` was told that only the cluster's owner and root may use the token, though the owner made it.

**Cause.** The API [asks the kernel whose socket calls](a-local-user-got-the-token-from-a-stopped-cluster.md), and named interface 0 in the question. That does not mean "any": it finds only sockets that are bound to no device.

**Fix.** It names the loopback interface, which finds both kinds, as a packet that arrives there does. Such an API listens only on loopback addresses.

**Test.** `a_connection_has_a_user_though_its_socket_is_bound_to_a_device`.

**Cost.** None.
