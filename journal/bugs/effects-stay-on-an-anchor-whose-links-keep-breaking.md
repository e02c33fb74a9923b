# Effects stayed on an anchor whose links all kept breaking

**How it showed.** Each link to an anchor was made, and then passed nothing. An effect that went through it waited without end, though another anchor was well.

**Cause.** Effects leave an anchor after 17 s without a link, and each new link began that time afresh. The anchor also stayed the route for new effects whenever it had a link.

**Fix.** An anchor is also away once two or more links have broken within 5 s, and [there has been no lasting one](effect-left-an-anchor-too-soon.md) for 17 s, whatever the gaps between them. It is no route then, until a link lasts.
Such links may still carry everything, so this holds only while the link to another anchor is steady, and that one is not draining.

**Tests.** `an_effect_leaves_an_anchor_whose_links_keep_breaking_but_only_for_a_better_one` and `short_links_are_hopeless_however_far_apart_until_one_lasts`.

**Cost.** If one anchor is replaced every few seconds for longer than 17 s, its unanswered effects that may be retried are sent again through another, under the same key. Programs with users there stay awake meanwhile.
