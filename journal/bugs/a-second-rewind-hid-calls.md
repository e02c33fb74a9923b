# `rewind --before upgrade` hid the calls from before an earlier rewind

**Found by** an independent review.

**How it showed.** New code paid, and died a turn later. `rewind` dropped the fatal turn, and `rewind --before upgrade` then left the payment behind, with no call listed or counted.

**Cause.** A review took calls from the replay of the moment and from the replay of the end, and counted the rest by the last uid's keys. That count begins again at each upgrade and rewind, so every uid in between was missed.
A rewind to a kept turn read the index, and had the same hole wherever that had a gap.

**Fix.** The host counts a program's effects through upgrades and rewinds, so the total is the end's count less the moment's, whatever is kept between. The index names as many as it has. Both kinds of moment share that code.
The list now also has the calls of turns that an earlier rewind left behind, since those too were made after the moment.

**Test.** `a_rewind_tells_of_the_calls_from_before_an_earlier_one`, with and without `[history]`.

**Cost.** A number in each checkpoint. For stretches that 0.5.0 ran, only the index can count.
