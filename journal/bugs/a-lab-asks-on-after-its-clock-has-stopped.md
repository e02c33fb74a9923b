# A lab goes on asking about checkpoints after its clock has stopped

It was the lab's bug, and not the cluster's.

**How it showed.** In the third try of [the full load](../the-full-load.md#the-full-size), only 5 labs of 60 had verified their heaps 22 s after they were told to finish.

**What the logs show.** Verifying is quick: the traffic of those five fell to nothing within about a second. The other 55 had not begun. Their meters had stopped, but their users went on streaming, at a median of over nine tenths of the earlier rate.

**Cause,** from the code, as no stack was taken. `Run::play` winds the users down only once all its watchers have returned. `settling::watch` ran `inspect` for one program after another, and looked at the clock only when it met one without a checkpoint.
A lab whose programs all had theirs went through the rest of its 667, with a process and a handshake for each. The five reports all say that the run had not settled, which is the early way out.

It also meant that the watch asked as fast as it could once checkpoints existed, and not once a second as its comment said. So 60 labs loaded the leader while it was being measured.

**Fix.** It looks at the clock before each question. The labs of `benchmarks/fleet` ask nothing (`--never-settle`): the machine that watches counts every program's checkpoints, from the listing that it makes anyway.
A lone lab still uses `inspect`, because it also drives releases whose listings have no sizes.

**Test.** `nothing_is_asked_once_the_clock_has_stopped_though_every_answer_would_be_yes`.

**On the fleet,** all 60 labs then [verified their heaps](../the-full-load-with-default-settings.md) within 4 s, twice.
