# `e2b` and Google's credentials failed a Python build

**Found by** an independent review that wrote agents as a new author would.

| It showed as | Cause | Fix |
|---|---|---|
| A project that only listed `e2b` was told to correct a `Cargo.toml` that it does not have. | The file was that of `pyqwest`, in TOML 1.1, which Cargo reads and pip's parser does not. We parsed it only to see whether it has a workspace, with the function for an author's own files. | The table's header is searched for. A dependency's `pyproject.toml` that cannot be read leaves its extension out, with that reason. `pyqwest` needs Tokio's sockets, so it is not tried. |
| Importing `google.oauth2.credentials` failed. | A [stand-in](../python-extensions.md) was given only when an import failed. `cryptography.hazmat.backends` is pure Python and imports, and its `default_backend()`, which Google's library calls for a constant, then needs the native code. | A library's plain import of anything in `cryptography.hazmat` gets a stand-in. |

**Not chosen.** A stand-in for all of `cryptography`: libraries read its version and its class of warnings as they are imported, and those work.

**Tests.** `needs_native` in `languages/python/libraries.rs` makes such a constant, and `dependencies_toml.py` has the manifests.

**What is left.** Python's `e2b` builds, but importing it fails with the reason, since all its requests go through `pyqwest`. Signing with a service account's key still needs `cryptography`.
