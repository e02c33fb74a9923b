# Unicode in TypeScript

The engine is built without ICU. We had patched three gaps one at a time: `\p{…}` by a search and replace in the pattern, `normalize` by the package `unorm`,
and `localeCompare` by one rank for each character. An independent review then showed [text being deleted](bugs/typescript-regex-deletes-letters.md). Each patch was right only for the cases that we had thought of.

## Where the data comes from

| Option | |
|---|---|
| An engine with ICU | The engine comes built, in componentize-js. We would have to build and ship SpiderMonkey. Not tried. |
| ICU4X in the host | A host call is replayed, so every version of Unicode that a program had seen would stay in the executor for ever. Not tried. |
| Data packages | Each has its own version. `unorm` has Unicode 8, `regenerate-unicode-properties` had 18, the engine has two of its own, and Node.js had 17. We found no package of collation weights. |
| **The ICU of the Node.js that runs the build** | One version for everything, and the one that the author tests with. Packages give only the names of properties, the list of emoji, the parser and the graphemes. |

Making the tables takes 3.2 s of CPU, once for each version of the SDK. They are text in the snapshot, which an app's programs share. A program parses a page of 64 characters when it first needs it.

## Regular expressions

The engine keeps the flag `i`, and every character and class is given all that equal its members. Such a set is the same whether the engine folds it before a negation or after, and flags and backreferences stay as they were.
`regexpu-core` can do the like, but it loads each property by a computed `require`, and turns `v` into `u`, which `flags` and `split` would show. So `@eslint-community/regexpp` parses, and we print.

The build used to edit calls of `RegExp` by name, which missed aliases, subclasses, `re.constructor` and `eval`. Now the global itself is ours, and the text that `eval` and the four `Function` constructors get has its literals edited.

Two wrong turns:

- The test for whether a pattern needs the tables was itself a pattern that did, and recursed without end.
- We assumed that the engine folds the strings of `\q{…}`. With `i` it matches none that has a character beyond U+FFFF, so `/\p{RGI_Emoji}/iv` missed "👍🏽". Such a set is now put inside `(?-i:…)`, with each string in every mixture of cases.

**Backreferences** came last. The engine compares one by itself, with an old table. Under `i` it does not equate the cases of Georgian, of newer letters or of those beyond U+FFFF, nor "ſ" with "s", and we first wrote that no rewriting reaches that.
No rewriting of the *pattern* does, but one of the text does: such a pattern gets an `exec` of its own, which matches a copy in which those letters are folded, and cuts the results from the original (`backreferences.js`).

- Replacing `exec` on the prototype would take every pattern off the engine's fast paths. An own `exec` is lost when `split` and `matchAll` copy a pattern, so these few also have a `constructor` that keeps it.
- Looking for such letters costs a pass over each new text, which would make a lexer quadratic. So only a pattern whose group can match one gets it. `<(\w+)>.*</\1>` with `i` alone does not.

## Collation

ICU does not show its weights, so `build/collation.js` finds them by asking four collators. A letter that sorts between "f" and "f" followed by U+FFFF begins with "f", and a binary search finds the rest.
We compared the result with Node.js on about 270,000 pairs under each of five options: all neighbours in the order, each character against its decompositions, and random words.
The first version failed on 35 to 54 Arabic pairs, because it took any three characters that contain a contraction for another. It also failed on kana under `sensitivity: "case"`, where the plain form counts as a capital.

## `Intl`

A global `Intl` with two classes would break the libraries that test for it and then use `DateTimeFormat`. So there is still none, and the bundler sends `Intl.Collator` and `Intl.Segmenter` to ours by name.
Words and sentences need dictionaries, and throw.

## Costs

We could not tell the start-up times apart in the noise. The machine was loaded, so the times are the best of several runs, and good to about a factor of two.

| | Before | After |
|---|---|---|
| An empty project's module | 39.7 MB | 42.6 MB |
| The checkpoint of a small server after one request, measured once | 579 KiB | 626 KiB |
| `toLowerCase` of a header's name | 0.2 µs | 1.6 µs |
| `toLowerCase` of a million characters | 7 ms | 7.5 ms |
| `new RegExp` of a plain pattern | 0.2 µs | 2.9 µs |
| The first pattern with `iu` | 3 ms | 10 ms |
| `\p{L}` with `iu`, once | | 66 ms |
| Sorting 300 words | 700 ms | 510 ms |
| NFC of 100,000 characters of French | 1,210 ms | under 0.1 ms |
| NFD of the same | 770 ms | 670 ms |

## What is left

- A backreference in a pattern with `(?i:…)` or `(?-i:…)` throws a `RangeError` if it might have to compare a letter that the engine misses. `RegExp.$1` shows such a letter in its other case.
- Under `sensitivity: "accent"`, the ligatures U+FCF2 to U+FCF4 differ from their decompositions, where ICU finds them equal.
- A literal in the text of an `eval` that is called under another name is not edited.
- `structuredClone` of a rewritten pattern matches rightly, but shows the long `source`.
