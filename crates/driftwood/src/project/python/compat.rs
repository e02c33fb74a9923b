//! A shared library of what converted extensions need and wasi-libc lacks, or has in another form.
//!
//! Most of it is `compat.wat` and `exceptions.wat`. The functions for `long double` differ only in their signatures, so
//! they are written out here from a table.

use std::fmt::Write;
use std::sync::LazyLock;

/// Begins every name that it exports.
pub const PREFIX: &str = "__compat_";

const TEXT: &str = include_str!("compat.wat");
const EXCEPTIONS: &str = include_str!("exceptions.wat");

/// Where in the library's memory the names of `quad.py`'s operations begin, and the room for each.
const NAMES_AT: usize = 48;
const NAME_BYTES: usize = 16;

/// A type of C, as it is passed to a function or returned.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Quad,
    TwoQuads,
    Int,
    Unsigned,
    Long,
    Float,
    Double,
}

/// The C name, the operation in `quad.py`, the operands and the result.
const LONG_DOUBLE: [(&str, &str, Kind, Kind); 24] = {
    use Kind::*;
    [
        ("__addtf3", "add", TwoQuads, Quad),
        ("__subtf3", "subtract", TwoQuads, Quad),
        ("__multf3", "multiply", TwoQuads, Quad),
        ("__divtf3", "divide", TwoQuads, Quad),
        ("__eqtf2", "less", TwoQuads, Int),
        ("__netf2", "less", TwoQuads, Int),
        ("__lttf2", "less", TwoQuads, Int),
        ("__letf2", "less", TwoQuads, Int),
        ("__gttf2", "greater", TwoQuads, Int),
        ("__getf2", "greater", TwoQuads, Int),
        ("__unordtf2", "unordered", TwoQuads, Int),
        ("__fpclassifyl", "classify", Quad, Int),
        ("__extendsftf2", "from_single", Float, Quad),
        ("__extenddftf2", "from_double", Double, Quad),
        ("__trunctfsf2", "to_single", Quad, Float),
        ("__trunctfdf2", "to_double", Quad, Double),
        ("__floatsitf", "from_signed", Int, Quad),
        ("__floatditf", "from_signed", Long, Quad),
        ("__floatunsitf", "from_unsigned", Unsigned, Quad),
        ("__floatunditf", "from_unsigned", Long, Quad),
        ("__fixtfsi", "to_integer", Quad, Int),
        ("__fixtfdi", "to_integer", Quad, Long),
        ("__fixunstfsi", "to_integer", Quad, Unsigned),
        ("__fixunstfdi", "to_integer", Quad, Long),
    ]
};

static SOURCE: LazyLock<String> = LazyLock::new(|| {
    let (mut names, mut functions) = (String::new(), String::from(EXCEPTIONS));
    for (index, (name, operation, operands, result)) in LONG_DOUBLE.into_iter().enumerate() {
        names += &(operation.to_owned() + &"\\00".repeat(NAME_BYTES - operation.len()));
        write_function(&mut functions, name, NAMES_AT + index * NAME_BYTES, operands, result);
    }
    TEXT.replace("(;operations;)", &format!("\"{names}\"")).replace("(;functions;)", &functions)
});

pub fn library() -> Vec<u8> {
    wat::parse_str(&*SOURCE).expect("a test has parsed it")
}

/// Whether it has a replacement for the C library's `name`.
pub fn defines(name: &str) -> bool {
    SOURCE.contains(&format!("(export \"{PREFIX}{name}\")"))
}

fn write_function(out: &mut String, name: &str, operation: usize, operands: Kind, result: Kind) {
    let (parameters, widen): (&[_], _) = match operands {
        Kind::TwoQuads => (&["i64"; 4], ""),
        Kind::Quad => (&["i64"; 2], ""),
        Kind::Long => (&["i64"], ""),
        Kind::Int => (&["i32"], "i64.extend_i32_s"),
        Kind::Unsigned => (&["i32"], "i64.extend_i32_u"),
        Kind::Float => (&["f32"], "i32.reinterpret_f32 i64.extend_i32_u"),
        Kind::Double => (&["f64"], "i64.reinterpret_f64"),
    };
    // A quad is returned through a pointer, which comes before the operands.
    let (pointer, returned, finish) = match result {
        Kind::Quad | Kind::TwoQuads => (
            "i32",
            "",
            "local.set $answer (memory.copy (local.get 0) (local.get $answer) (i32.const 16))",
        ),
        Kind::Int | Kind::Unsigned => ("", "i32", "i32.load"),
        Kind::Long => ("", "i64", "i64.load"),
        Kind::Float => ("", "f32", "f32.load"),
        Kind::Double => ("", "f64", "f64.load"),
    };
    let first = usize::from(!pointer.is_empty());
    let words = (0..4).map(|index| match parameters.get(index) {
        Some(_) => format!("local.get {} {widen} ", first + index),
        None => "i64.const 0 ".into(),
    });
    let (parameters, words) = (parameters.join(" "), String::from_iter(words));
    _ = writeln!(
        out,
        "(func (export \"{PREFIX}{name}\") (param {pointer} {parameters}) (result {returned})
           (local $answer i32) i32.const {operation} {words} call $python {finish})"
    );
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_library_is_valid() {
        wasmparser::validate(&super::library()).unwrap();
    }
}
