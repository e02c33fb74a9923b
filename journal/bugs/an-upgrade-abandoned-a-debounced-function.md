# An upgrade abandoned a debounced function

**Found by** an independent review. A TypeScript agent answered "queued", and saved 20 s later through lodash's `debounce`. An upgrade in between did not wait, and nothing was saved.

**The cause.** Only the timers that the project's own text sets were counted.

**The fix.** The build labels calls of functions whose names end in `debounce` or `throttle`. The timers that are set while their result runs get that label, and pass it on to the timers that they set, as lodash's do.

We did not count every library's timers, as the review proposed. Servers' pings, pools' idle timers and `timers/promises` would then each hold up upgrades that work today, under names that say nothing of the project.

**What is left.** Work that a library defers in any other way, such as a scheduler's jobs or a queue's, is its own state, and is not seen.

**The test** is "a debounced function makes it wait", in `carrying.mjs`.
