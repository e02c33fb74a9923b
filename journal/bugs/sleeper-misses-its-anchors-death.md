# A program that fell asleep as its anchor died never heard of it

**How it showed.** 200 programs waited for a tool's answer, and their anchor was killed. Five slept on, and never sent their calls again.

**Cause.** The news went to a worker that was killed a moment later, before it had made a record of it. A sleeper looks at its anchors only when
they change, and unlike a frame, the news does not come again.

**Fix.** A program that is about to sleep makes the check that one which is taken over asleep already made, and stays awake if it fails.

**Test.** `a_program_does_not_fall_asleep_before_its_guest_has_heard_that_its_anchor_has_died`.

**Cost.** A program stays in memory while its executor cannot reach an anchor that holds one of its streams. No format changed. Speed was not measured.
