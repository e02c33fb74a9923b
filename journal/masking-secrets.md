# Masking secrets in traces

**The problem.** 0.5.0 searched each body for the bytes of the present secrets of the name that was asked for. An independent review [showed four ways round that](bugs/trace-showed-secrets.md), and reading gave more: a cut, a split, a changed value and a removed program.

## Where to mask

| Way | Why or why not |
|---|---|
| The anchor takes the secret out of the answer | It would have to inflate every answer on the path of events, and would change what programs see. It does nothing for histories that exist. |
| The anchor sends a sealed fingerprint with each answer, which is journaled | The fingerprint would live exactly as long as its turn. But a program repeats the answer to its model in every later turn, and those have no such record. |
| The leader masks what it shows | Chosen. It is the only node besides anchors that may know a value. |

Compression is undone in the worker, which is confined, so the leader runs no decompressor on users' bytes.

## Whole secrets only

The first design masked every run of eight bytes of a secret. That ends cuts and splits at a stroke, and it is a worse hole than those. A `start` token can also talk to the program. It sends `sk-ant-` with each of 64 next letters, reads the turn, and sees which was masked. A key of 100 letters falls in 100 turns.
Masking a prefix at the end of a cut body has the same flaw, since a user can choose where a URL or a turn is cut.

So a match is always of a whole secret, and what is masked at a cut does not depend on the secret's value. It is the word that touches the cut, up to eight times the longest secret's length. It goes on over spaces only if a secret has one. A test holds that a right guess and a wrong one look alike.

## Decode the text, and do not encode the secret

A list of a secret's spellings has no end: JSON may escape any letter, a URL may be in JSON, and Base64 has three alignments and may be wrapped. The text is decoded instead, and each decoded byte remembers where it came from.

| Step | Undoes |
|---|---|
| Joining | WebSocket messages and raw reads of one connection; the data of events; the strings of one name in JSON, which is how a model streams; chunks whose head came in an earlier turn |
| Escapes, up to four times | Backslashes, per cent signs and HTML's entities |
| Digits, and then two more rounds of escapes | Base64 in both alphabets at four offsets, and hex at two |
| The search itself | Case, line breaks, backslashes, the zeros of UTF-16, and `+` for a space |

All kinds of escape are undone in one pass. Trying each by itself is exact, but three kinds at three depths are 27 passes. One pass also undoes what only looks like an escape in the secret, so the secret's own decodings are searched for too.
The seeded test found that one round under the digits was too few, for a secret with both `\\` and `%99`. It found that undoing `\\&` lets a secret's own backslash swallow the start of an escape, so the search ignores backslashes instead. And it found that the tail of an escaped secret could pass for a chunk's size.

## Earlier secrets

| Way | Why or why not |
|---|---|
| Keep the values | `secret rm` would no longer delete anything, and backups would have them all. |
| Withhold every turn from before the last change | A program whose token is replaced every hour would have an hour of history. |
| Keep fingerprints | Chosen: a length, 64 bits of hash, and whether it has a space. |

A rolling hash finds any number of them in one pass. The hash has no key, since a key would lie in the same encrypted record. Whoever can read that record can test guesses at a weak earlier secret, and could have read the secret itself.

An app and a program keep 256 each, in about 11 KB. Whoever can set secrets could push one out and then read it, so turns from when a forgotten secret was in use are refused. A fork is given its parent's, since it has the parent's memory and may outlive it.

## What is left

- A secret that was changed under 0.5.0 has no fingerprint. Nor has the parent's own secret of a fork that 0.5.0 made, once that parent is removed.
- Nor has that of a child that 0.5.0 removed. [Later ones leave theirs to their parents](bugs/trace-forgot-the-secrets-of-former-children.md).
- If a model repeats a secret in pieces of JSON, and its stream breaks in the middle, the pieces that came are shown. Masking the end of every field of every broken stream would hide what people read traces for.
- What a program passes on in pieces over several turns is not joined.
- A server that sets out to hide a secret can. So can a program, which may also print it to `logs`.
- A secret that is streamed in pieces shows if events of the same kind and index lie between them. [Other choices and other kinds](bugs/trace-showed-three-more-forms-of-a-secret.md) no longer hide it.

An independent review of this work found those. It also found that a compressed file was withheld as an answer, and shown where the program passed it on. It is now withheld there too (`a_compressed_file_is_withheld_also_where_the_program_passes_it_on`).
