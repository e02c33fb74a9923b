# `numpy.append` ended a Python program for good

**How it showed.** In a sweep over NumPy's functions, `numpy.append(a, b)` trapped with "indirect call type mismatch". A trap cannot be caught, and repeats on a retry.

**Cause.** It reads a property whose getter, in C, leaves out an unused parameter. That works natively. It works in Pyodide too, which adapts each such call, so
the makers of a wheel do not notice. Any method, getter or setter of any extension could be like that.

**Fix.** After linking, each function's place in the table is known, and so is its type. Where CPython calls an extension's method, getter or setter, it now
goes through a switch on that place, which passes as many arguments as the function declares (`arity.rs`). To mend the extension's own tables instead
would have meant guessing which of its data they are.

**Test.** `extensions_work_or_fail_loudly_and_dependencies_are_chosen_for_the_target`.

**Cost.** A call and a jump for each indirect call of two or three words in the interpreter's loop and in those nine functions. Not measured. Such a call
while the build imports a library still fails the build.
