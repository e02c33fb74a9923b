# An upgrade parted views of one buffer, and thawed frozen objects

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** In TypeScript, two typed arrays on one buffer had a buffer each afterwards, and frozen objects could be written. A frozen variable was refused with "an `Object`, but an `Object` in the new code".

**Cause.** Each view was packed with its own bytes, and nothing recorded a freeze. The refusal shared its words with a clash of types.

**Fix.** A view refers to its buffer, and an entry says how it is locked. A frozen object of the new code is matched, and the containers in it are filled. If one of its own values differs, the error says that it is frozen.

**Tests.** `views share their buffer, and what is frozen stays so` in `languages/typescript/carrying.mjs`.

**Cost.** A small view of a large buffer carries all of that.
