# `std::stoi` of a word ended a Python program

2027-01-09. It was known when [exceptions were built](../exceptions.md).

**How it showed.** An extension in C++ that gave a word to `std::stoi` ended the program, though it had a handler for `std::invalid_argument`.

**Cause.** WASI's libc++ is compiled without exceptions, and aborts where it would throw. What its headers define, such as `vector::at`, is compiled into the extension, and throws.

**Fix.** `stoi`, `stol`, `stoul`, `stoll`, `stoull`, `stof` and `stod` have replacements in a library of their own, which is linked only if an extension calls one.
These are the functions whose errors sound code relies on. An exception cannot leave its module, so each returns it beside the number, and `build` has the caller throw it.

**Still open.** Any other error inside libc++ ends the program, with a message that names the exception: an index past a string's end, `stold`, the conversions of wide strings,
or a conversion that is called through a pointer. Replacing only libc++'s abort would not do, since its frames have no code to unwind by. That takes a build of libc++ of our own, and so a C++ compiler in the SDK.

**Tests.** `stoi_and_its_kin_give_a_number_or_throw_to_the_extension`, and `expected_failure_an_index_past_the_end_of_a_string_throws_to_the_extension`.
Their extension is written in WebAssembly's text format, since neither iminuit nor NumPy calls these functions. No compiled package was tried.

**Cost.** A test after each such call. A program needs a new build.
