# The ageing test took wider dates for a leak

**How it showed.** `a_python_agent_does_not_grow_with_age` and its TypeScript twin failed every time. State was flat for 1,200 turns, and had grown by 75 and 178 bytes at 1,800. They allow 64.

**Cause.** The test was wrong. The host [dates the 512 calls that it remembers](sdk-repeat-follows-a-cancelled-call.md), in nanoseconds, as varints. A date gains a byte at 2³⁵ ns, or 34.4 s.
The two guests' clocks ended at 35.7 and 37.9 s, after 71 and 174 calls with the wider date. Go's stopped at 30.6 s. A date can gain only five bytes in all.

**Fix.** The agents are first aged by two hours, after which a date keeps its width for six days. The turns and the limits are unchanged, and state now varies by 2 bytes.

**Test.** The same three.

**Cost.** None.
