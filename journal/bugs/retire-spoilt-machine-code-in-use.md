# `key retire` spoilt machine code that was in use

**Found by** an independent review of the core, in a storm. 0.4.0 has it too.

**How it showed.** After `key rotate`, a deploy of the same module with another manifest, and `key retire`, an executor with an empty disk found the machine code corrupt. Its users waited 44 s for a compiler.

**The cause.** A census reads no machine code. It relies on the module to hold the key back, since the scrub rewrites both. But a second deploy rewrote only the module.

**The fix.** A deploy writes both. It reads the stored code and puts it back, and compiles only if that is missing or corrupt. So deploying again now repairs the code too.

**Not chosen.** Counting machine code in the census. Code for an engine that no node runs any more is never rewritten, and would hold its key for ever.

**Test.** `machine_code_outlives_the_key_that_its_module_has_left_by_a_second_deploy`.

**Cost.** Deploying an unchanged module reads and writes its machine code once more.
