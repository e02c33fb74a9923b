# `up --replace` gave the wrong reason for failing

**How it showed.** The test of a roll to the next format level failed in CI. It asks an old build to replace an anchor after the level has been raised, and
expects to be told of the level. It was told "no controller lets us in: early eof", under a log that said "handed over to a new process".

**The cause.** No handover had broken. The refusal was right, and the command explained it wrongly in two ways.

- The successor calls every controller, and reported the error of whichever answered last. The leader names its format level, and a follower hangs up. So
  the reason depended on a race, which the follower seldom lost except on a busy machine.
- The command quoted the end of the anchor's log, which all its processes share. The handovers in it were earlier ones, of the same test.

Two more faults were beside it. With no leader at that instant, the successor gave up at once. And the command said "its old process goes on" without
looking, though that one may have died meanwhile, or have let go just before its successor died.

**The fix.** A refusal outranks any other error, and without one the successor waits for a leader, for up to 20 s (`node/anchor/welcome.rs`). Commands quote
only what was logged since they started the process. After a failure, `up` asks the old process for an offer, which only one that still serves can make.

**Tests.** `the_leaders_reason_is_given_whether_it_or_a_follower_answers_first` and `a_replacement_waits_for_a_leader_and_says_what_has_become_of_the_old_process`.
At a load average of over 100 on 32 cores, the old build gave the wrong reason in 24 of 200 tries, and the new one in none of 200. The roll and the second
test then passed 30 times in a row, at load averages of 160 to 320.

**The cost.** With no controller, the command fails after 20 s instead of at once, and other `up` and `down` commands on that directory wait for it.
