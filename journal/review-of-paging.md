# An independent review of paging

2027-01-08. It covered [paged restores](paging-in.md) and [the new transfers](bugs/the-store-collapsed-under-eight-moves.md). Nothing was timed.

## What broke

**A checkpoint was stored on a damaged base.** The owner waited only for downloads from the store that somebody still held. There is none once a program has gone back to sleep, or if its pages came from a
holder that then broke off. In both cases a test stored a new layer on a base with a flipped bit, which would have displaced the fallback. The holder now remembers which stored layers are unread, whatever
becomes of their downloads. The price is that an executor which cannot keep the chain may download a layer twice.

**The S3 client ignored `AWS_PROXY_URL`,** and every other option of `object_store`, also when it fetched credentials. In a test, a request went straight past the proxy.

| Option | Verdict |
|---|---|
| Use the library's client for everything, and learn of progress as it drops each piece of the body | It keeps all pieces until the request ends. |
| Build one client of our own from all twenty options | It would drift from the library. |
| The library's client, and ours only for bodies of over 64 KiB | Chosen. Ours follows the options for proxies, trust, plain HTTP, HTTP/2 and the user agent. |

With the cluster's TLS and `?endpoint=`, those options are ignored, as they were in 0.3.0. Only the proxy has a test.

## What held

- The store's contract passed against a real S3 server, with an object in two parts.
- A real worker went live on a 32 MB heap with one bad bit in the store, and then read it. It was killed and restored again, and its heap was whole.
- By reading: a worker's line takes only a range of the one layer that it was made for, its file is read-only, and its key opens only that file.
- The changed tests of encryption and of emptied stores are as strict as before, or stricter.

## What was not tried

- A holder that dies under a real, live worker. Unit tests show that the fetch fails, and from there the path is that of the bad bit.
- Memory under many downloads. By reading, a paged download takes neither one of the six tickets for downloads nor the turn for huge layers. Its buffers are bounded, by 38 reads of at most 8 MB.
  Its file is in memory for as long as a worker uses it, and nothing bounds how many there are but the number of restores.

## Afterwards

Only four large downloads now fill in at once, so that those can go to disk while the others hold just what their workers touch. The first version made small layers take turns too.
A simulated owner with no disk then read its 48 layers four at a time, and seeded its standby too late. Memory under many downloads has still not been measured.

A lender gave 256 KiB in a round trip, which is about 100 MB/s at 2.5 ms. It is now asked four questions at once. That was not timed by itself.
