# A simulated faulty processor shared its machine code

2027-01-10. It was a fault of the simulation, found by one of its seeds.

**How it showed.** After a change to the sizes of layers, seed 284 reported a replay that diverged, for a program that had never run on the faulty executor. Seeds take another course after any change, so that one no longer need show it.

**The cause.** The simulation stood in for a faulty processor by giving one executor wrong machine code whenever it read a module's from the store. After a key is rotated, an executor that audits the module reads that code and stores it again under the new key (`audit_code` in `executor/src/modules.rs`).
Here the faulty executor did so, as a line of logging in the simulated store confirmed. Another executor then restarted and loaded the wrong code. The checker excuses a divergence only on the faulty executor, or after it.

A real executor stores again what it has read and verified, so a faulty processor could not do this. The product refused the replay, as it should.

**The fix.** The wrong code is now put in where a worker's code is loaded (`Processor` in `simulation/src/cluster/workers.rs`). The executor itself never holds it, so it cannot pass it on, and the store no longer mixes keys up.
The first plan was for the store to keep the sound code when the faulty executor writes. That needs the new key in the store, and would have left a second flaw: the processor healed whenever its executor compiled the module itself. No excuse of the checker has changed.

**Tests.** Seed 9030250, which has a faulty processor, had seemed to show it again. It passes now, but we did not play it on the build before. Seeds 0 to 399 pass, with 17 programs that diverge on a faulty processor, and `without_the_divergence_check_a_faulty_processor_forks_a_program` shows that the fault still bites.
