# A schema for what is stored of a program

2027-01-01

## The problem

An independent review found that a checkpoint was 72 of the runtime's own types, written as positional postcard. Swapping two
fields, or adding a variant in the middle of an enum, compiled, passed every test, and would have stranded every sleeping program at
the next upgrade. Only layers had a stored sample. The review also noted that an executor which met a newer chunk marked the
program `diverged`, since the version was looked at before the checksum and so could not be told from damage.

Reading the code for more of the kind found three more:

- A log entry's version byte, and a layer's, were outside every checksum. Chains and ledger headers had no checksum at all.
- Compiled code did not carry its module's interface version, which was checked only when compiling. An older executor with the same
  Wasmtime would have loaded a newer node's artifact, and run a module whose host calls it does not know.
- A checkpoint held counters and indexes beside the data that they summed up, and nothing checked that a socket's stream existed. State
  with a sound checksum and a wrong number, such as a bug would write, made the host panic some time after the restore.

## The encoding

We compared these on paper and built only the last.

| Option | For | Against |
|---|---|---|
| Protobuf (prost), with explicit tags | Fields can be added without a new version. | That is the wrong default here: a reader that skips a field it does not know runs a different program, and says nothing. Every nested message is optional and every enum is open, so each of some 70 types needs unwrapping by hand. A record would gain a tag and a length for each level of nesting. |
| The working types, held by a snapshot test | No code. | It catches a change, but then the only way to make one is to freeze the old types after all. Nobody can read the format in one place. |
| Frozen postcard types, converted by hand | Plain. | Every field is listed once more for each direction, some 160 functions in all. |
| **Frozen postcard types, converted by a macro** | The format is one folder of plain structs. The conversion is a line beside each working type, whose fields stay private. | One macro of 60 lines. |

`convert!` matches by name and must name every field, so reordering changes nothing, and adding a field does not compile until it is
listed as stored or not. Whatever can be recomputed (`/tmp`'s usage, the index of streams by anchor, bytes of waiting requests) is no
longer stored, which is cheaper than checking it.

Records borrow their bytes, so the path of an event copies no more than it did. Arrivals became records of their own instead of a
variant inside one, which saves a byte each. A checkpoint's types own their bytes, to keep lifetimes out of every type above them. That
is one more copy of the console, the streams' buffers and `/tmp` while the guest is paused. It was not measured; if large `/tmp`s turn
out to matter, the answer is to stop putting all of `/tmp` in every checkpoint.

## Versions

Everything carries one byte: the [format level](../crates/protocol/src/format_level.rs) plus one. Driftwood 0.2 wrote a 1 everywhere, so
its bytes are level 0 and are refused by the same rule as newer ones, with no reader for them. We first meant to give each format a
version of its own and a table from levels to versions. It would have saved nothing but a `match` arm in a reader.

The checksum covers the version and is checked first, and where those two are is the same at every level:

| | Checksum | Written at |
|---|---|---|
| Chunk | CRC-32, chained from the chunk before | the cluster's level when its first record was made |
| Log entry, chain, ledger header | CRC-32 of the envelope. In an entry it replaces zstd's own four bytes | the cluster's level |
| Layer, draft | xxh3 of the index, seeded with the level | the cluster's level; a merge keeps its last layer's |
| Checkpoint state | its layer's | the cluster's level |
| Prepared module | SHA-256, and an envelope around its section | the level that last changed the host interface |
| Compiled code | its own, and it carries the module's section | its version is part of its key in the store |
| Recording | CRC-32 of each part | the oldest level |

A module does not follow the cluster's level because its hash is its name: raising the level would make every unchanged app look new.

One case is left ambiguous. Bytes that 0.2 put where an envelope is now have no checksum, so anything that begins with a 1, and is not a
sound envelope with a damaged version, is called old. Garbage does that once in 256 times, and then the program waits with a problem in
`status` instead of going to its fallback.

## What an executor does with it

It gives the program up with `Status::Unreadable`, without trying the fallback and without writing anything. The controller remembers
which boots have refused, tries the others, and if none is left lets the program wait and says why in `status`. A restarted executor is
a new boot, so upgrading one is all that it takes. The cluster's level should make this impossible; it is for when that has failed.

## What holds it

A layout is only part of what a stored program depends on. It also needs the host to answer each call as it did, the digest and the stream
of entropy to come out the same, and the driver to speak to code that an older transform emitted. No listing of types covers those, so
the fixtures are whole programs: a prepared module, its layers and its journal from the first call, 19 kB for the two. The tests replay
each from its start, restore it and replay its tail, and then finish its conversation and compare that with text written in the test.

Two programs cannot use every variant, so `serde-reflection` also lists every stored type, with the bytes of a sample of each variant,
in `layout.txt`. A reviewer sees a change of format as a change to that file.

We checked both by breaking things: a rotation of 28 bits in the digest, for 29, fails the two programs, and swapping two variants of a
TCP socket's stage, which neither program has, fails the listing. The first real catch came within the hour, when the count of slices was
taken out of chunks.

What is not held: the component fixture calls a dozen of the functions that components may import, so a changed answer from one of the others would pass. Real
Python and JavaScript components would cover more, and are tens of megabytes.
