# `trace` showed three more forms of a secret

**Found by** an independent review of [the masks](../masking-secrets.md).

| How it showed | Cause | Fix |
|---|---|---|
| A child passed on a server's echo of its key, and its parent's trace showed that. | Only the program's own secrets and its app's were looked for. | So are those of its descendants, and of every app in which its rules, or theirs, allow children. |
| A model repeated a key in pieces, with another choice or another kind of event between them. | All strings of one name were joined, whichever event they were in. | They are joined once more for each kind of event and each `index`, if there are several. |
| A compressed file in Base64 had a key in it. | The leader decompresses nothing. | For a program with secrets, a run of Base64 that begins as such a file does is masked as a whole. |

An independent review found that our first version forgot a child's app once that was removed. It also missed one with capitals in its name.

None of these depends on a part of a secret's value, so none lets a reader guess one.

**Tests.** `a_parents_trace_masks_the_secrets_of_its_descendants_and_not_the_reverse`, `a_secret_is_masked_though_other_choices_or_other_events_come_between_its_pieces` and `a_compressed_file_in_base64_is_masked_as_a_whole_and_no_other_file_is`.

**Cost.** A trace of a parent walks its descendants. About one in 13,000 random ids of 32 letters or more begins as a compressed file does, and is masked.
