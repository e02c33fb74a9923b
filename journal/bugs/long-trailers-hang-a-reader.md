# Long trailers could hang a reader whose anchor was short of memory

**How it showed.** By reading, in an independent review of [the shares of an anchor's memory](departed-users-fill-an-anchor.md).

**Cause.** For a program that has used up its share, an anchor sends only 64 KiB ahead, of which 32 KiB may have been consumed already. A `wasi:http` reader consumed nothing
until it had seen the next byte of the body or its end, and waited through 128 KiB of trailers or chunk extensions for that. Each then waited for the other.

**Fix.** The reader's limit is derived from that window.

**Test.** `a_reader_waits_for_no_more_than_an_anchor_that_is_short_of_memory_sends`.

**Cost.** Trailers of 32 KiB or more are an error for such a guest, where the limit was 128 KiB.
