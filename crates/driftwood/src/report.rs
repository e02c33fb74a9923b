//! How a failure reaches a person: what happened and where, then what to do.
//!
//! ```text
//! error: no cluster has been started in /home/ada/.driftwood
//!   help: start one with `driftwood up`
//! ```
//!
//! Any error in the chain may carry advice, on a line of its own that starts with `help: `.

use crate::terminal::without_controls;

/// Attaches advice to a failure.
pub trait Help<T> {
    /// Says what to do about the error, if there is one.
    fn help(self, advice: impl AsRef<str>) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> Help<T> for Result<T, E> {
    fn help(self, advice: impl AsRef<str>) -> anyhow::Result<T> {
        self.map_err(|error| error.into().context(format!("help: {}", advice.as_ref())))
    }
}

/// An error that says what happened and what to do.
pub fn failure(what: impl AsRef<str>, advice: impl AsRef<str>) -> anyhow::Error {
    anyhow::anyhow!("{}\nhelp: {}", what.as_ref(), advice.as_ref())
}

/// The text to print for `error`: its causes in one sentence, then all their advice.
pub fn render(error: &anyhow::Error) -> String {
    let mut causes = Vec::new();
    let mut advice = String::new();
    for cause in error.chain().map(ToString::to_string) {
        let (mut lines, mut is_in_list) = (Vec::new(), false);
        for line in cause.lines() {
            match line.trim_start().strip_prefix("help: ") {
                Some(help) => {
                    advice.extend(["\n  help: ", help]);
                    is_in_list = help.ends_with(':');
                }
                None if is_in_list && line.starts_with(' ') => advice.extend(["\n  ", line]),
                None => lines.push(line),
            }
        }
        if !lines.is_empty() {
            causes.push(lines.join("\n"));
        }
    }
    // It may quote a module's names, or a program's last words.
    let text = format!("error: {}{advice}", causes.join(": "));
    String::from_utf8_lossy(&without_controls(text.as_bytes())).into_owned()
}

#[cfg(test)]
mod tests {
    use anyhow::Context;

    use super::*;

    #[test]
    fn a_list_stays_under_the_advice_that_introduces_it() {
        let text = render(&failure("it is well", "give one of:\n  --before 1\n  --before 2"));
        assert_eq!(text, "error: it is well\n  help: give one of:\n    --before 1\n    --before 2");
    }

    #[test]
    fn advice_comes_last_however_deep_it_was_given() {
        let error = Err::<(), _>(failure("the disk is full", "free some space"))
            .help("or use another disk")
            .context("cannot write a.txt")
            .unwrap_err();
        assert_eq!(
            render(&error),
            "error: cannot write a.txt: the disk is full\n  \
             help: or use another disk\n  help: free some space"
        );
    }
}
