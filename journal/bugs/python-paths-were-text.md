# Python's and Go's paths were text

2027-01-09. Found by independent reviews, made by models.

## How it showed

- `shutil.rmtree("")` emptied the working directory.
- `shutil.copyfile` of a file onto a link to it emptied the file.
- After `os.chdir("..")`, `os.getcwd()` ended in `/..`, and a climb to the root never ended.
- In Go, `../config` from a directory that was entered by a link was another file than on Linux.
- A write of 10 MiB into 4 MiB failed, and left the workspace full. `numpy.save` failed for want of `dup`.

## The cause

The host resolves paths as Linux does, and is tested against it. But WASI has no working directory, so each language's library keeps one as text, and edits a path before the host sees it. wasi-libc takes "" for ".",
and Go takes `..` out. wasi-libc's `stat` also asks for the inode without following a link, and its files use streams that move 64 KiB at a time.

## The fix

The host gets each path as the program wrote it, and the working directory is a descriptor. Its name is found by climbing. `node:fs` has no descriptors for directories, so it keeps the real path and follows renames.

Six patches had each mended one symptom of the C library's streams. Files now use none: `read` and `write` are `pread` and `pwrite` at the library's own position. The old mechanism could only put code in front of a function.
`patch.rs` replaces a function and keeps the original callable, so one file, `files.wat`, holds it all.

Wrapping `os` in Python was the other way. It would have missed SQLite, `open` and extensions, which call the C library themselves.

## Tests and cost

`pythons_files_are_as_on_linux` and `gos_files_are_as_on_linux`. [Files as on Linux](../files-as-on-linux.md) says what else was run.

A program needs a new build. In Python a `stat` that follows links, and an `open` that may create, each make one more call to the host. Go's `Getwd` lists each directory above it.
