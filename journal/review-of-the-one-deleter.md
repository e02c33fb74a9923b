# A review of the one deleter

An independent review, made by a model, tried to lose a program through the one list of what to keep, on real processes at `19ee2b06`. It lost none, and found one wrong answer, which has [since been fixed](bugs/status-was-green-before-copies-were-counted.md).

**`status` is green while the store has a long sleeper's only copy.**

- Kill the controller, empty both executors' caches, and run `up`. `status` then had no problem for 19.9 and 19.6 s, in two runs. `SleeperCopies::poll_begun` does nothing until `LEFTOVERS_EVERY` after an election, which gives executors time to say what they have.
- Under one leader it was green for 0.75 s after the only holder was wiped, in one run of two, since the walk over long sleepers begins every 2 s.

An untried fix for both is to report a problem until a walk has finished since the last election or eviction. As it stands, that would keep `status` red for 20 s after every election, so the wait should first end as soon as every executor has reported.

**What held.**

- A storm on the replicated stores, with seed 771903: 272 faults, and all ten heaps verified.
- Three random runs of four minutes, on one, two and three executors with a checkpoint every 200 ms. They drew from forks, upgrades, moves, drains, rotations of keys, paused controllers, wiped holders and an emptied store. No files were left after `rm`.

**Seen once, and not compared with `b7b7bdf6`.**

- `status` advised adding executors for 10 s while copies were being made.
- An upgraded long sleeper's holders kept 2 MB each, against under 0.1 MB in the store.
- `key retire` still needed the old key 107 s after a rotation, for one object and two logs.

**Not tried:** full caches, the deletion of logs, and a store that is emptied during a controller's pause.

**A test that now reaches less.** `a_program_that_overloads_whichever…` expects no move where it expected one, which is right since the program would overload any taker. But it no longer reaches the pause after a shed, and would pass with shedding switched off.
