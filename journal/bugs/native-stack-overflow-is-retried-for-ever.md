# A guest that overflowed the native stack was retried for ever

**How it showed.** A function with one local kept 300 products in its compiled frame, and recursed without end. After a minute the program was in
its 80th epoch, and each try touched 256 MiB.

**Cause.** The native stack ran out before the [count of values](../stack-depth.md) did, and that was taken for a fault of the machine. Such
faults had once ended a program after five tries, and no longer do.

**Fix.** It is a trap. The stack has the same size on every executor, and only the guest's frames fill it, so it is evidence of the guest's own
conduct. The program is `failed`, and keeps its state.

Where it overflows still depends on the compiler and on when the guest was last saved. So a replay of such a guest may overflow where its
first run did not. That used to be retried for ever too, and is now a divergence, with the fallback and the verdict of one.

**Test.** `running_out_of_native_stack_is_a_trap_too`, which replaces one that asked for the opposite.

**Cost.** None in speed or formats.
