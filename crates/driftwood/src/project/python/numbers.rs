//! A shared library of `std::stoi` and its kin, which in WASI's libc++ end the program where they should throw.
//!
//! It is apart from `compat.rs` because it needs libc++, which is otherwise left out of a program.

use std::fmt::Write;

use wasm_encoder::ValType;

use super::compat::PREFIX;

pub struct Conversion {
    name: &'static str,
    /// The C function that does the work.
    parser: &'static str,
    pub result: ValType,
}

pub const CONVERSIONS: [Conversion; 7] = [
    Conversion { name: "stoi", parser: "strtol", result: ValType::I32 },
    Conversion { name: "stol", parser: "strtol", result: ValType::I32 },
    Conversion { name: "stoul", parser: "strtoul", result: ValType::I32 },
    Conversion { name: "stoll", parser: "strtoll", result: ValType::I64 },
    Conversion { name: "stoull", parser: "strtoull", result: ValType::I64 },
    Conversion { name: "stof", parser: "strtof", result: ValType::F32 },
    Conversion { name: "stod", parser: "strtod", result: ValType::F64 },
];

impl Conversion {
    pub fn symbol(&self) -> String {
        const STRING: &str = "RKNS_12basic_stringIcNS_11char_traitsIcEENS_9allocatorIcEEEE";
        let (name, base) = (self.name, if self.has_base() { "i" } else { "" });
        format!("_ZNSt3__2{}{name}E{STRING}Pm{base}", name.len())
    }

    /// A string, where to put the length that was read, and perhaps a base.
    pub fn parameters(&self) -> Vec<ValType> {
        vec![ValType::I32; 2 + usize::from(self.has_base())]
    }

    fn has_base(&self) -> bool {
        matches!(self.result, ValType::I32 | ValType::I64)
    }
}

/// Each function returns its number, and then an exception or zero twice: for its caller to throw, and to test.
pub fn library() -> Vec<u8> {
    let mut functions = String::new();
    for conversion @ Conversion { name, parser, result } in &CONVERSIONS {
        let (symbol, result) = (conversion.symbol(), format!("{result:?}").to_lowercase());
        let (third, base) = if conversion.has_base() { ("i32", "(local.get 2)") } else { ("", "") };
        let name = name.bytes().rfold(0, |word, byte| word << 8 | u64::from(byte));
        _ = writeln!(
            functions,
            "(func (export \"{PREFIX}{symbol}\") (param i32 i32 {third}) (result {result} i32 i32)
               (call ${parser} (call $begin (local.get 0)) {base})
               (call $finish (i64.const {name}) (local.get 1)))"
        );
    }
    let text = include_str!("numbers.wat").replace("(;functions;)", &functions);
    wat::parse_str(text).expect("a test has parsed it")
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_library_is_valid() {
        wasmparser::validate(&super::library()).unwrap();
    }
}
