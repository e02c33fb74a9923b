# A guest that only trapped had executors evicted, or was retried for ever

**How it showed.** A module of 90 KB trapped in a function whose name demangled to 180,000 control characters. Each executor that
ran it was evicted with all its programs, about 17 a second. With a longer name the program was never `failed`.

**Cause.** Only the controller cut a backtrace short, which was two hops too late. As JSON it was over the 16 MiB of a message, so the
executor's connection broke. A longer one was over the 4 MiB of a worker's event, which counts as a lost worker.

**Fix.** There is one rule, in `protocol/src/clip.rs`: text that a guest or a worker has a say in is at most 16 KiB, a name or a key
is at most 512 bytes, lists have a most, and control characters are replaced. A worker applies it to its events. The executor applies it
again, because a guest may have taken its worker over, and then to its own reports. The controller applies it to what it receives.
That covers traps, divergences, panics, refused upgrades, the effects that `fork` lists, streams and the console.

The backtrace itself is now written by the runtime, a bounded name at a time. A mangled C++ name of 300 bytes can stand for
hundreds of gigabytes, and Wasmtime builds all of that in memory.

What a program says about its children needed no change: the anchor bounds the request, and the controller the name and the spec.

**Tests.** `a_guest_that_traps_in_functions_with_huge_names_fails_at_once_and_alone`,
`no_report_is_near_the_limit_of_a_message_once_it_is_clipped`, `a_name_that_doubles_with_each_of_its_parts_is_cut_short`.

**Cost.** A function's name is cut at 512 bytes. No format changed. Speed was not measured; no event of a running program holds text.
