//! WASI 0.2: handles and typed values over the [`Host`].
//!
//! Each module lists its functions by their WIT names. Their arguments and results are laid out as
//! the component declares them, so every 0.2.x is served alike. An import that is not listed traps,
//! by name, when it is called: toolchains import far more than a program uses.

mod bytes;
mod cli;
mod clocks;
mod egress;
mod files;
mod filesystem;
mod handles;
mod http;
mod ingress;
mod link;
mod names;
mod poll;
mod posix;
mod random;
mod sockets;
mod stacks;
mod stdio;
mod streams;

use driftwood_component::{Value, Violation};

use self::handles::Handles;
use self::http::Exchanges;
pub(crate) use self::link::{Misuse, add_to_linker, is_served};
use crate::format::{convert, stored};
use crate::host::{Error, Host};

/// What the guest's handles stand for.
#[derive(Default)]
pub(crate) struct Resources {
    handles: Handles,
    exchanges: Exchanges,
    /// What the next timer is to wait for.
    tie: Option<ingress::Event>,
}

/// One attempt at one call.
struct Call<'a> {
    host: &'a mut Host,
    handles: &'a mut Handles,
    exchanges: &'a mut Exchanges,
    tie: &'a mut Option<ingress::Event>,
}

/// Why an attempt at a call did not succeed.
enum Stop {
    /// The call goes on waiting, and has changed nothing.
    Block,
    /// The `err` of the function's `result`.
    Fail(Value<'static>),
    /// A host error, which becomes the `err` once it is mapped to the interface's `error-code`.
    Refused(Error),
    Trap(Violation),
}

/// A function that returns a `result` in WIT gives only its `ok` here.
type Outcome<T = ()> = Result<T, Stop>;

struct Function {
    name: &'static str,
    /// Takes the record of a call's arguments.
    body: for<'a> fn(&mut Call<'_>, Value<'a>) -> Outcome<Value<'static>>,
}

impl Stop {
    /// Fails with a case of the interface's `error-code`.
    fn code(name: &'static str) -> Self {
        Self::Fail(Value::case(name, ()))
    }

    /// Fails a `result` that has no error type.
    fn plain() -> Self {
        Self::Fail(().into())
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<Violation> for Stop {
    fn from(violation: Violation) -> Self {
        Self::Trap(violation)
    }
}

/// Defines `find`, which looks a [`Function`] up by its name in `interface#function` form, without
/// package or version. Each line names the arguments, whose Rust types follow from their use.
macro_rules! functions {
    ($call:ident; $($($name:literal)|+ ($($arg:tt $(: $type:ty)?),*) => $body:expr;)*) => {
        pub(in crate::preview2) fn find(name: &str) -> Option<crate::preview2::Function> {
            $(if let Some(name) = [$($name),+].into_iter().find(|known| *known == name) {
                return Some(crate::preview2::Function { name, body: |$call, arguments| {
                    let ($($arg,)*): ($(functions!(@type $($type)?),)*) = arguments.decode()?;
                    // Not every function needs the host.
                    let _ = &$call;
                    Ok($body.into())
                }});
            })*
            None
        }
    };
    (@type) => { _ };
    (@type $type:ty) => { $type };
}
use functions;

convert!(struct Resources as stored::Resources { handles, exchanges, tie });
