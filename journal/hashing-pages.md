# A hash for pages that users cannot defeat

2027-01-01

## The problem

The kernel says which pages were written, and a page is saved only if its hash has changed, because a collector rewrites
many pages with [the bytes that they had](dirty-tracking.md). The hash was XXH3, and we had reckoned with chance: one miss
in 2^64. But users choose what a harness holds. An independent review sent two documents whose pages had one hash, which
takes no search at all. The second was acknowledged and never saved, and a failover brought the first back. Nothing
diverged, since the replay began after it.

A seed does not help: XXH3 has collisions that hold under every seed.

## Options

CPU time for one page of 4 KiB, the median of seven runs of 65,536 pages. *Hot* is eight pages in turn, and *cold* is
scattered over 256 MiB, as after a collection. The Xeon has AVX-512 and SHA instructions, and the shared VM had a load
average of 78 on 32 cores, so compare the rows rather than trust them.

| | Hot, ns | Cold, ns | Kept for each page | Against a chosen pair |
|---|---|---|---|---|
| XXH3, as it was | 185 | 1,578 | 8 bytes | nothing |
| Comparing with a copy | 90 | 1,046 | 4,096 bytes | exact |
| **POLYVAL, keyed** | 741 | 1,885 | 8 bytes | proved: 2^-56 |
| BLAKE3 | 1,018 | 1,945 | 32 bytes, or 8 with a key | cryptographic |
| SipHash-1-3, keyed | 1,045 | 2,059 | 8 bytes | believed |
| Poly1305, keyed | 2,211 | 3,089 | 8 to 16 bytes | proved |
| GMAC, as `ring` has it | 3,093 | 2,770 | 8 bytes | proved |
| SHA-256 | 3,171 | 3,863 | 32 bytes | cryptographic |

A copy would double a harness's memory. POLYVAL is the quickest of the rest, keeps the table at 0.2% of the heap, and needs
only carry-less multiplication, where BLAKE3's figure is with AVX-512. We expected to pay fourfold, as the hot column does. On
cold pages the wait for memory dominates, and it is a fifth more.

Two different pages differ by a polynomial in the key of degree 256 at most. It takes each value for at most 256 keys, and
2^64 values look alike once cut to 64 bits: 2^72 keys of 2^128. Each memory draws its own key whenever it is loaded.

- **The hash is linear, so its values must stay as secret as its key.** A layer's id was made from them with XXH3, and is stored.
  It is now made with SHA-256.
- **A page of zeros hashes to zero under every key,** and zero had been the mark for "not read yet". Left so, zeroing a page after a
  restore would have been lost. `a_page_that_is_zeroed_before_it_was_ever_hashed_is_captured` guards that.
- The simulation needs the same bytes from the same seed, so its mode has a fixed key. No node uses that mode.

## The other hashes

| Hash | Can chosen bytes make it decide wrongly? |
|---|---|
| A module's name | No: SHA-256. |
| An effect's content | It has no hash. The bytes themselves are sent again. |
| Checksums of blocks, chunks, records and cached files | No. They compare stored bytes with their damaged selves, and a user cannot choose the damage. |
| The digests of a guest's calls and of a stream, 32 bits each | No. They compare a run with its own replay, which a user cannot make differ. By chance they miss a divergence once in 2^32 comparisons. |
| A ledger's number | Made from ids that we draw, and a collision is refused. |
