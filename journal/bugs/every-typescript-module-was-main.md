# Every TypeScript module was the main one

**Found by** an independent review.

**How it showed.** A helper's `if (import.meta.main) await reset()` ran whenever it was imported. And `process.argv[1] === fileURLToPath(import.meta.url)` was false even in the main file, so a program did nothing and exited with 0.

**Cause.** The whole bundle had one `import.meta`, and `argv[1]` was the app's name.

**Fix.** The bundler has `import.meta`, `__filename` and `require.main` read one name. The main file declares that for itself, and all others get a global that is not main. `argv[1]` is the main file's path.

**What is left.** CommonJS's oldest guard, `!module.parent`, is still true in every file. The same substitution was tried, and the bundler does not make it, since it declares `module` itself. `known-issues/corners_differ_from_native.py` shows it.

**Tests.** The probes "this file is the main one" and "an imported file is not the main one", which are compared with Node.js.

**Cost.** A program needs a new build. One that read its app's name from `argv[1]` must take it from elsewhere.
