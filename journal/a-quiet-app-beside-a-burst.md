# A quiet app beside a burst

2027-01-10. It follows [a queue for guests](a-queue-for-guests.md#other-apps).

## The problem

An independent review's `one_team…` has a quiet app stream about ten answers on three executors of one core, while another app computes or floods. The quiet app's p99 should stay under 250 ms, and had been up to 5.8 s.

Each answer takes a tenth of a core, and turns come at random. So now and then one executor has seven, and the quiet app alone needs 70% of it. Every long delay that we traced was a burst that met such a peak, or a single guest that fell further and further behind. An equal share is not enough then.

## Three causes

1. **Waiting swelled the quiet app's claim.** A guest that is behind always has work. Seven of those beside ten that compute looked alike, so nobody was preferred, and they stayed behind. An app with fewer busy guests than most now claims no more than its mean of the last 10 s.
   A first version did not allow for how long the app had been known, and took every newcomer for modest. An older test caught that.
2. **A preferred guest that fell behind lost two thirds of its weight,** since it then looked like one that computes. Beside 30 others it got 5% of the core and needed 10, so its delay grew by half a second each second. It now keeps its weight while frames keep coming. One that only computes gets none, and is treated as before.
3. **The quiet app's turns waited for admission,** for up to 7.5 s, whenever it used over half of what guests got. A preferred app's turns no longer wait for the load, only for the limit on bursts. If it floods, its busy guests cost it the preference within a second.

Lowering the weight of yielding guests was rejected on paper. A few relays beside one guest that computes are the ones that yield, and would starve. So was judging by long-term use of the cores, since a burst has none at first.

## The runs

These are single runs of development builds, on six cores. **Other processes took up to 42% of those during the first column's run,** so it overstates what 2 and 3 gain, and neither was run alone. The storm's runs were both undisturbed.

| The quiet app's p99, ms | With 1 | With all three |
|---|---|---|
| 3 compute | 105 | 151 |
| 30 compute | 1,202 | 126 |
| 90 compute | 2,884 | **661** |
| 3 flood tokens | 151 | 72 |
| Prompts of 1 MB, and of 30 MB | 72, 631 | 29, 191 |
| 300 answers at once | 29 | 79 |
| The slowest first token in any of those, s | 7.5 | 0.9 |
| `storm_of_starts…`: starts, wakes from the store, wakes | 95, **398,** 145 | 52, 219, 126 |

So `storm_of_starts…` holds, narrowly, and **`one_team…` still fails in one case of seven.** The other five scripts ran once each on a release build without these changes, and held:

| | |
|---|---|
| `overload_leaves…` | At twice the capacity, good turns were 118% of it. The script's capacity is a cautious guess. Messages waited for up to 47 s. |
| `overload_outlasts…` | 58% of turns were good in the spike, and all in the 20 s after it. |
| `new_executor…` | 98% in the first 20 s after it joined, and then all. |
| `a_third…` | 118% of what two executors carry. Other processes took 11% of the cores then. |
| `slow_journal…` | `status` named the journal, and a sixth to two fifths of the turns were good. A slow store cost none. |

## What is left

The 661 ms come from the burst's first two seconds, and from two later ones. We think that the first are the burst's wakes, which are restored and then favoured at full weight before their workers hear that they yield, while a quiet guest needs a turn on the core to hear that it is preferred. The executor could set a worker's weight itself. That was not tried.

Outside the measured 15 s, one quiet guest was 3.3 s late as the 90 computations ended. That was not traced.
