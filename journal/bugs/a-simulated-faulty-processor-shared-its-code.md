# A simulated faulty processor shared its machine code

2027-01-10. It is a fault of the simulation, and **is open.**

**How it showed.** After a change to the sizes of layers, seed 284 reported a replay that diverged, for a program that had never run on the faulty executor. Seeds take another course after any change, so that one no longer need show it.

**The cause.** The simulation stands in for a faulty processor by giving one executor wrong machine code whenever it reads a module's from the store. After a key is rotated, an executor that audits the module reads that code and stores it again under the new key (`audit_code` in `executor/src/modules.rs`).
Here the faulty executor did so, as a line of logging in the simulated store confirmed. Another executor then restarted and loaded the wrong code. The checker excuses a divergence only on the faulty executor, or after it.

A real executor stores again what it has read and verified, so a faulty processor could not do this. The product refused the replay, as it should.

**The fix** is for the simulated store to keep the sound code when the faulty executor writes to that key. It was not made, since the object is encrypted under the new key, which the store does not have. The checker's excuse should not be widened.
