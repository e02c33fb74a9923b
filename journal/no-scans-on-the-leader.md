# No scans on the leader's thread

## The problem

At 100,000 programs, `status` took 180 ms and `ps` 2 s, and housekeeping held the leader for about 100 ms every 5 s. At a million those pauses would make nodes hang up on it.

## What replaced each

| Scan | Now |
|---|---|
| `status` and metrics, several times over | Counts and the first five names, from a catalog of names by state and app |
| `ps` | Pages of 1,000, merged from the catalog's groups |
| Which parts of logs to keep | Only programs with a closed span, or an unsaved change of owner |
| A listing of the store, against the records | 512 programs in each tick |
| What a census of keys must find | 1,024 in each tick |
| The executor's passes in each 250 ms | A program's gauges announce their next change, so sleepers are not read |

The simpler way to filter is to walk the names in slices. A page of the failed programs would then take hundreds of quorum writes at a million, so the catalog keeps a second copy of each name.

The controller that is called does the paging of an unbounded `GET /v1/programs`. A follower buffers each answer that it forwards, so streaming from the leader would have moved the problem there.

## Figures

With 1,100,000 programs in one process, at opt-level 1: `status` took 0.3 and 6 ms, a page 7 ms, and the slowest of 130 ticks 3.8 ms. No node was connected.
Before the audit was rewritten, the same experiment had a tick of 10 s. The census made the same walk over all objects, and was changed for that reason without being timed.

Through the API, with 40,000 programs on ten busy cores, the worst of 20 calls was 38 ms for `status` and 20 ms for a page. All of `ps` took 0.5 s.

## What still grows

`secret ls` lists every program's own secrets in one step. `status` walks the programs that lack an owner or a standby, and looks through those on executors if a module of no deployed app is lost.
A drain walks its executor's programs in each tick, and one executor's programs are restated in one step.
