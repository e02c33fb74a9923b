# An independent review of rollbacks and backups

2027-01-08. Both were tried while they were being written, with debug builds on a busy machine. The guest kept a count in its heap and a file in its workspace, and a server noted every effect's key.
A fault was one of these, at a random moment of the command: an executor killed or paused, all executors killed and their caches wiped, or the controller killed.

## Backups

Nothing broke.

- Twelve backups of six programs, busy and asleep, were made and restored under faults, some beside a fork or a move. Every count lay between the command's start and its end, and agreed with its file. No key came twice.
- Effects that were under way, or waiting in a held fork, got a 424 if they could be sent only once or an operator refused them. None was called not sent.
- An alarm that came due waited through an upgrade, and fired once at the release.
- A program of 0.3.0 with a heap of 100 MB went from the embedded stores to replicated ones, and by a second backup back again. Each copy had keys of its own.
- `verify` noticed a lost last byte in the manifest and in every part.

A wrong guess was that `[lifetime]` would remove an old backup's programs as soon as they were restored. It counts by the cluster's clock, which the backup carries.

## Rollbacks

Rollbacks are not in 0.4.0. In 26 rounds, five programs were upgraded, and in most rounds some were made to fail and all were rolled back or rewound, under faults. Every count, file, hold and key was right, and so was the number of effects that a rewind reported.
What broke was in what the command tells its operator:

| Seen | Why |
|---|---|
| Following the command's advice sent an unrelated fork's waiting effect. | It advised `release --app`, which releases every held program. |
| A program that was set back twice "had sent no effect since", though it had. | The second list of losses replaced the first. |
| A failed program was passed over in silence, after `--keep-code` or after the old code had been deployed again. | Only programs with a higher revision were looked at. |
| Nine rescues left nine consoles in the store. | Each has the program's `uid` of the time, and only `rm` deletes them. |

## Not tried

S3, workspaces of any size, backups of thousands of programs, and rollbacks on the replicated stores or while the store is down. Faults fell at random, and not at each step.
