# A server's silent address hid its others

**Found by** an independent review of the clients.

**How it showed.** A name had two addresses, and the first dropped every SYN. Each request got a 502 after 86 s.

**Cause.** The addresses were tried in order, under one limit of 10 s, in three places.

**Fix.** All three call `dial_any` in `anchor/src/fallback.rs`. The first address has 250 ms to itself. The others then take turns of 1.5 s beside it, beginning with the other family.

**What would not do.** Racing them all lets a name with many silent addresses take descriptors that no budget counts. Sharing out the 10 s makes every connection wait for 5.

**Test.** `a_living_address_is_reached_whatever_the_others_do`.

**Cost.** A slow dial holds two descriptors. An address behind eight silent ones is still not reached.
