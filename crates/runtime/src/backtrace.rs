//! Says where a guest trapped, in a bounded number of bytes.
//!
//! Names come from the module, and may have any length. A mangled one can also refer back to its own
//! parts, so that a few hundred bytes stand for gigabytes. Wasmtime's `Display` would write it all.

use std::fmt::Write;

use driftwood_protocol::text::{Excerpt, LABEL_BYTES_MAX, excerpt, label};
use wasmtime::{FrameInfo, WasmBacktrace};

/// Its frames, innermost first.
pub(crate) fn describe(backtrace: &WasmBacktrace) -> String {
    let mut text = String::from("error while executing at wasm backtrace:");
    for (index, frame) in backtrace.frames().iter().enumerate() {
        let module = label(frame.module().name().unwrap_or("<unknown>"));
        _ = write!(text, "\n  {index:>3}: {module}!{}", function_name(frame));
    }
    excerpt(text)
}

fn function_name(frame: &FrameInfo) -> String {
    match frame.func_name() {
        Some(name) => demangle(name).unwrap_or_else(|| label(name)),
        None => format!("<wasm function {}>", frame.func_index()),
    }
}

fn demangle(name: &str) -> Option<String> {
    // Parsing takes time and memory too, before anything has been written.
    const MANGLED_BYTES_MAX: usize = 4 << 10;
    if name.len() > MANGLED_BYTES_MAX {
        return None;
    }
    if let Ok(name) = rustc_demangle::try_demangle(name) {
        return Some(label(name));
    }
    let (symbol, mut text) = (cpp_demangle::Symbol::new(name).ok()?, Excerpt::new(LABEL_BYTES_MAX));
    let is_whole = symbol.structured_demangle(&mut text, &Default::default()).is_ok();
    (is_whole || text.is_cut()).then(|| text.finish())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_rust_and_cpp_are_demangled() {
        assert_eq!(demangle("_ZN4chat4turnE").as_deref(), Some("chat::turn"));
        assert_eq!(demangle("_Z4turnPKc").as_deref(), Some("turn(char const*)"));
        assert_eq!(demangle("main.turn"), None);
    }

    #[test]
    fn a_name_that_doubles_with_each_of_its_parts_is_cut_short() {
        // Each parameter is a template whose two arguments are the parameter before.
        let parameter = |index| {
            let before = char::from_digit(index, 36).unwrap().to_ascii_uppercase();
            format!("S_IS{before}_S{before}_E")
        };
        let name = format!("_Z1f1AIiiE{}", String::from_iter((0..36).map(parameter)));
        let demangled = demangle(&name).unwrap();
        assert!(demangled.starts_with("f(A<int, int>, A<A<") && demangled.ends_with('…'));
    }
}
