# A join token could pose as any host

**The problem.** An [independent review](../review-of-spot-machines.md) found that an executor names its own host when it enrols, and that whoever dials checked the name but not the role.
With a token and a way to divert traffic, one could be `c1` and collect operators' tokens.

| Option | |
|---|---|
| Give only the caller's own address | The leader sees a follower's or a load balancer's. |
| Dial the host back | Defeated by the same diversion. |
| Refuse the names of known nodes | The leader knows no aliases, and an executor may share a controller's machine. |
| **Check the server's role** | Done, in nodes and the command line. Every node already refuses to start with a certificate that lacks its role, so no working cluster breaks. |
| **Put no real name in the certificate** | Done too, since browsers, `curl` and the stores' Java check only names. It has `HOST.enrolled.driftwood.invalid`, which only our code takes for `HOST`. |

The price is that Prometheus needs `server_name` for enrolled executors. A token still gets an executor's key, and that still opens every store.
