# Programs that no section could upgrade

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** A file with `import … assert { type: "json" }` refused every upgrade, with no cause. A variable in `routes/[id].ts`, or with a Thai tone mark in its name, could be neither listed nor left out. Changes to imported JSON and to a CommonJS file's `exports` were lost in silence.

**Cause.** The parser that lists variables knew less than the bundler, and its error was swallowed. The manifest allowed fewer names than the SDKs make. Only declarations were variables.

**Fix.** The file is lowered to what the engine gets before it is parsed, and a refusal quotes any error that is left. A name may have any printable character but `=` and `*`. Imported data and `exports` are variables, which costs their authors nothing while they are unchanged.

**Tests.** `imported data and a CommonJS file's exports are variables too` in `languages/typescript/carrying.mjs`, and the tests in `controller/src/manifest/upgrade.rs`.

**Cost.** Each program keeps the text of the JSON that the project imports.
