# A lab goes on asking about checkpoints after its clock has stopped

**This is open, and has no test.** It is the lab's bug, and not the cluster's.

**How it showed.** In the third try of [the full load](../the-full-load.md#the-full-size), only 5 labs of 60 had verified their heaps 22 s after they were told to finish.

**What the logs show.** Verifying is quick: the traffic of those five fell to nothing within about a second. The other 55 had not begun. Their meters had stopped, but their users went on streaming, at a median of over nine tenths of the earlier rate.

**Cause,** from the code, as no stack was taken. `Run::play` winds the users down only once all its watchers have returned. `settling::watch` runs `inspect` for one program after another, and looks at the clock only when it meets one without a checkpoint.
A lab whose programs all have theirs goes through the rest of its 667, with a process and a handshake for each. The five reports all say that the run had not settled, which is the early way out.

It also means that the watch asks as fast as it can once checkpoints exist, and not once a second as its comment says. So 60 labs load the leader while it is being measured.

**What to do.** Look at the clock before each question, and ask about many programs in one call.
