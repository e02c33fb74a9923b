# A JWT key with a short coordinate locked everybody out

**How it showed.** An independent review published a P-256 key whose `x` lacked its leading zero byte. Every token got 401, though Node.js and `jose` verify them. An encoder of integers writes one key in 128 so, and such a provider would fail at some rotation.

**Cause.** The library joins `x` and `y` as they come. We had mended the alphabet and the padding of these numbers, and not their length.

**Fix.** Each number is decoded, and written again in the one form that the verifier takes: a coordinate at its curve's width, and a modulus or exponent with no leading zero. That also covers the zero that Java adds for the sign.

**Test.** `a_keys_numbers_may_have_any_count_of_leading_zeros`.
