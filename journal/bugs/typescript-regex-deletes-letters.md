# A regular expression deleted the letters that it should keep

2027-01-09. Found by an independent review.

**How it showed.** `"The team’s Plan 2".replace(/[^a-z0-9]+/giu, "-")` gave "-2", and the same with a straight apostrophe was right. "ΟΔΟΣ" in lower case had no final sigma, and `normalize` did not know "㋿".

**Cause.** Without ICU, the engine negates a class under `u` first and folds it afterwards. `[^a-z]` has the capitals, and so gains the small letters. Its case mapping has no conditions, and `unorm` has Unicode 8.
`localeCompare` had the same kind of fault, with no expansions or contractions, and `domainToASCII` did not fold.

**Fix.** [All of these use the tables of the Node.js that builds the project](../unicode-in-typescript.md).

**Test.** `patterns.js` and `text.js` in the tests of the platform compare with Node.js: each cased letter in classes and alone, 450 random patterns, the cases and normal forms of whole blocks, and the order of random words in six alphabets.

**Cost.** 2.9 MB of module. A program needs a new build.
