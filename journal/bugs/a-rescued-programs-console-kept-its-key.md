# A rescued program's console kept its data key for good

**Found by** an independent review of the operator's tools.

**How it showed.** A program failed, and ran again after `rewind` or `retry`. After `key rotate`, `key retire` kept the old key for as long as that program lived.

**Cause.** The console that it had saved as it failed stayed in the store. Nothing reads that or writes it again, but the census counted every object.

**Fix.** The census hands consoles to the leader, which counts only the one that an ended program's `logs` would read. The others stay until their program is removed. To delete them at the rescue was the other way, but a retried program that fails again writes under the same name, and a deletion that came late would take the new one.

**Tests.** `a_console_keeps_its_key_only_until_its_program_is_brought_back` uses the census's new field, so it was not run without the fix. The review's script failed before it.

**Cost.** None.
