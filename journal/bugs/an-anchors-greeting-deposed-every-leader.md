# One greeting kept every controller from leading

**How it showed.** A caller with only an anchor's key greeted each leader under a name of 2 MB. No failover happened for as long as it went on.

**Cause.** The leader copied the greeting unchecked into a record, which the metadata store refused, and so it resigned. Reading showed two
more ways for an anchor to harm others: it could take the name of an executor that was down or slow, and it could ask questions without reading their answers.

| Fix | Test |
|---|---|
| A name, rack, address or URL has 1 to 300 bytes and no control characters. A greeting, and any message from an anchor, has at most 1 MiB. | `a_greeting_with_any_text_too_long_is_refused_and_deposes_nobody` |
| An anchor is not admitted under the name of a known executor or controller, until `driftwood forget` frees it. | `an_anchor_cannot_take_the_name_of_an_executor_that_is_down_or_of_a_controller` |
| Nothing is read from an anchor while its answers are backed up. | `an_anchor_that_leaves_its_answers_unread_is_not_listened_to` |

At most 1,024 anchors are admitted, which keeps their list within a message.

What else such a key could do was [closed later](an-anchors-key-harmed-other-nodes.md).

**Cost.** None measured, and no format changes.
