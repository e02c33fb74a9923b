# A test blamed `up` for what a deploy had done

**Found by** a run of all tests.

**How it showed.** `status_names_any_node_that_is_down_and_is_green_again_once_it_has_caught_up` said that `up` had returned too soon, since two objects had both their copies in one rack.

**Cause,** from the logs and the code; it was not reproduced. The test deployed an app between `up` and its look at `status`. A writer keeps its list of store nodes for 5 s, and the last node had registered under 2 s before the deploy.
So the module and its machine code were placed without it, marked, reported and left to be moved, as designed.

**Fix.** The test looks at `status` straight after `up`, and again waits for green after the deploy.

**What is left.** A writer could read the list again before it puts two copies in one rack, and spare that move.
