//! Commands and their flags, from the same definitions as `--help`.

use std::collections::BTreeMap;

use clap::{Arg, Command, CommandFactory};

use crate::commands::Cli;

/// An argument's help is left out if it only names the argument, as "The program" does.
const LABEL_WORDS_MAX: usize = 2;

pub fn for_users() -> String {
    let (cli, mut page) = (Cli::command(), Page::default());
    page.text += "\n## Flags of every command\n\n";
    page.flags(&cli, "", "");
    page.text += "\n## Each command\n\n";
    for command in visible(&cli).filter(|it| it.get_name() != "node") {
        page.command("", command);
    }
    page.text
}

pub fn for_nodes() -> String {
    let (cli, mut page) = (Cli::command(), Page::default());
    let node = cli.find_subcommand("node").unwrap();
    page.text += "\n## Every role\n\n";
    page.flags(node, "", "");
    for role in visible(node) {
        page.text += &format!("\n## `{}`\n\n{}\n\n", usage("node ", role), about(role));
        page.flags(role, role.get_name(), "");
    }
    page.text
}

#[derive(Default)]
struct Page {
    text: String,
    /// The first command that had each flag, by the flag's line.
    described: BTreeMap<String, String>,
}

impl Page {
    fn command(&mut self, parents: &str, command: &Command) {
        let name = format!("{parents}{}", command.get_name());
        if command.has_subcommands() {
            return visible(command).for_each(|it| self.command(&format!("{name} "), it));
        }
        let mark = if command.get_arguments().any(is_json) { "†" } else { "" };
        self.text += &format!("- **`{}`**{mark}: {}\n", usage(parents, command), about(command));
        self.flags(command, &name, "  ");
    }

    fn flags(&mut self, command: &Command, name: &str, indent: &str) {
        let mut repeated = BTreeMap::<String, Vec<String>>::new();
        for arg in command.get_arguments().filter(|it| !it.is_hide_set() && !is_json(it)) {
            let help = arg.get_help().map(ToString::to_string).unwrap_or_default();
            if arg.is_positional() && help.split(' ').count() <= LABEL_WORDS_MAX {
                continue;
            }
            let line = format!("{indent}- {}: {}\n", heading(arg), description(arg, &help));
            match (self.described.get(&line), arg.get_long()) {
                (Some(first), Some(long)) => {
                    repeated.entry(first.clone()).or_default().push(format!("`--{long}`"));
                }
                (Some(_), None) => {}
                (None, _) => {
                    self.text += &line;
                    self.described.insert(line, name.to_owned());
                }
            }
        }
        for (first, flags) in repeated {
            self.text += &format!("{indent}- {}: As for `{first}`.\n", flags.join(", "));
        }
    }
}

fn visible(command: &Command) -> impl Iterator<Item = &Command> {
    command.get_subcommands().filter(|it| !it.is_hide_set())
}

fn is_json(arg: &Arg) -> bool {
    arg.get_long() == Some("json")
}

fn usage(parents: &str, command: &Command) -> String {
    let arguments = command.get_positionals().map(|arg| match arg.is_required_set() {
        true => format!(" {}", value_name(arg)),
        false => format!(" [{}]", value_name(arg)),
    });
    format!("{parents}{}{}", command.get_name(), arguments.collect::<String>())
}

fn about(command: &Command) -> String {
    let about = command.get_long_about().or(command.get_about()).unwrap().to_string();
    about.split("\n\n").map(sentences).collect::<Vec<_>>().join(" ")
}

fn value_name(arg: &Arg) -> String {
    let values = arg.get_possible_values();
    match arg.get_value_names() {
        _ if !values.is_empty() => {
            values.iter().map(|it| it.get_name()).collect::<Vec<_>>().join("|")
        }
        Some([name, ..]) => name.to_string(),
        _ => arg.get_id().as_str().to_uppercase(),
    }
}

fn heading(arg: &Arg) -> String {
    let mut heading = match arg.get_long() {
        None => format!("`{}`", value_name(arg)),
        Some(long) if arg.get_action().takes_values() => format!("`--{long} {}`", value_name(arg)),
        Some(long) => format!("`--{long}`"),
    };
    heading.extend(arg.get_short().map(|short| format!(", `-{short}`")));
    heading.extend(arg.get_env().map(|variable| format!(", `${}`", variable.display())));
    heading
}

fn description(arg: &Arg, help: &str) -> String {
    let (help, default) = match help.strip_suffix(']').and_then(|it| it.split_once(" [default: ")) {
        Some((help, default)) => (help, Some(sentences(default))),
        None => (help, arg.get_default_values().first().map(|it| format!("`{}`.", it.display()))),
    };
    match default {
        Some(default) => format!("{} Default: {default}", sentences(help)),
        None if arg.is_required_set() && !arg.is_positional() => sentences(help) + " Required.",
        None => sentences(help),
    }
}

/// Help is plain text without a last full stop. Words that Markdown would take for markup become code.
fn sentences(help: &str) -> String {
    let quote = |word: &str| {
        let bare = match word.ends_with("...") {
            true => word,
            false => word.trim_end_matches(['.', ',', ';', ':', ')', '"']).trim_end_matches("'s"),
        };
        let is_code = bare.starts_with("--") || bare.contains(['*', '<', '$', '_']);
        if is_code || bare.contains("://") {
            format!("`{bare}`{}", &word[bare.len()..])
        } else {
            word.to_owned()
        }
    };
    let parts = help.split('`').enumerate().map(|(index, part)| match index % 2 {
        0 => part.split(' ').map(quote).collect::<Vec<_>>().join(" "),
        _ => format!("`{part}`"),
    });
    let text: String = parts.collect();
    format!("{}.", text.strip_suffix('.').unwrap_or(&text))
}
