# With two metadata disks empty, `status` gave advice that could not help

**How it showed.** It said that each node waits until both others are up. They were, and it waited for ever.

**The cause.** One disk is rightly not trusted to refill two, but only the nodes' logs mentioned `--trust-disk`.

**The fix.** If two nodes report an empty or damaged disk and the third answers, `status` says to mount the disks or, if they are lost, how to use that flag.

**Test.** `two_metadata_nodes_without_data_are_said_to_need_an_operator_and_one_or_three_are_not`.

**Cost.** None.
