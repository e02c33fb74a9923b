# The deleter compared every key with every layer

**Found** by reading, while [counting what a checkpoint costs at each age](../points-in-pages.md).

**How it would have shown.** After each checkpoint the leader lists the program's objects, and asks of each key whether a named layer spares it. That formatted the key of every named layer, two or three times, for every stored key.
A program without a history names about ten layers. A full history names 200 to 1,500, which makes 50,000 to 3 million keys for one checkpoint, 270 times a second in a full fleet, on the threads that also carry heartbeats.

**Fix.** Only a layer of the same capture can spare a key, so `is_or_may_replace` reads the capture from the key, and asks only those.

**Test.** `only_the_layers_of_its_own_capture_can_spare_a_key` holds it to the old answer. No test fails without the fix, since only the time differs.

**Cost.** None.
