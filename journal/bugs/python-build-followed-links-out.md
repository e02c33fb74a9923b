# A Python build packed whatever a link led to, and choked on Windows' files

2027-01-09. Found by independent reviews, made by models.

**Links.** `build` copied the project with `copytree`, which follows links. In somebody else's project, `prompt.txt` could lead to the builder's private key, and every program could then read that.
[An earlier fix](deploy-handed-a-guest-the-clusters-token.md) refused only links into a local cluster, to spare links to shared code. But the build cannot tell those from the others.

Now the rule is that of the manifest's `files`: a link may not lead out of the project. One that leads nowhere, or in a circle, is named too, where it gave a traceback.
**The cost:** a project that links to shared code must list that by its path among its dependencies, or copy it. The error says so. The old test, which asserted that such a link is packed, now has one within the project.

**Encodings.** PowerShell's `>` writes UTF-16, which pip reads, but our own look at `requirements.txt` ended in a traceback. One function now reads that, `pyproject.toml` and `uv.lock` by their marks, and names a file that it cannot read.
`driftwood.toml` had the same fault, with the advice to start a new project. Sources, `package.json` and `go.mod` are read by their languages' own tools.

The tests are in `tests/security/builds.rs`, and `a_manifest_is_read_as_windows_saves_it`.
