//! Every command and manifest that the manual shows is one that this build would take.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use clap::CommandFactory;
use clap::error::ErrorKind;
use driftwood::commands::Cli;
use driftwood_controller::Manifest;
use driftwood_lab::guest::repository;

/// A fenced block, or a span of a sentence, whose language is then `"span"`.
struct Code {
    page: PathBuf,
    language: String,
    text: String,
}

fn code_in(paths: &[&str]) -> Result<Vec<Code>> {
    let mut found = Vec::new();
    for entry in paths.iter().flat_map(|it| ignore::Walk::new(repository().join(it))) {
        let page = entry?.into_path();
        if page.extension().is_none_or(|it| it != "md") {
            continue;
        }
        let mut add = |language: &str, text: &str| {
            found.push(Code { page: page.clone(), language: language.into(), text: text.into() });
        };
        for (index, part) in fs::read_to_string(&page)?.split("```").enumerate() {
            match part.split_once('\n') {
                Some((language, text)) if index % 2 == 1 => add(language, text),
                _ => part.split('`').skip(1).step_by(2).for_each(|span| add("span", span)),
            }
        }
    }
    Ok(found)
}

/// The words of each `driftwood` command in a script.
fn commands(script: &str) -> Vec<Vec<String>> {
    let script = script.replace("\\\n", " ");
    let lines = script.lines().map(|it| it.split(" # ").next().unwrap_or_default());
    lines
        .flat_map(|line| line.split(['|', '&', ';', '(', ')']))
        .filter_map(|it| {
            shlex::split(it.trim().trim_start_matches("$ ").trim_start_matches("sudo "))
        })
        .map(|words| Vec::from_iter(words.into_iter().take_while(|it| !it.starts_with(['<', '>']))))
        .filter(|words| words.len() > 1 && words[0] == "driftwood")
        .collect()
}

/// Values may be placeholders, and a sentence may name a command without its arguments.
fn fault_of(words: &[String], is_whole: bool) -> Option<String> {
    let error = Cli::command().try_get_matches_from(words).err()?;
    let is_wrong = match error.kind() {
        ErrorKind::UnknownArgument => !words.iter().any(|it| it.contains(['…', '['])),
        ErrorKind::InvalidSubcommand => {
            words.iter().take(3).all(|it| it.starts_with(|c: char| c.is_lowercase() || c == '-'))
        }
        // A node's flags may come from variables.
        ErrorKind::MissingRequiredArgument => is_whole && words[1] != "node",
        ErrorKind::ArgumentConflict => is_whole,
        _ => false,
    };
    is_wrong.then(|| format!("`{}`: {error}", words.join(" ")))
}

#[test]
fn every_command_in_the_manual_exists_with_its_flags() -> Result<()> {
    let (mut count, mut faults) = (0, String::new());
    for code in code_in(&["README.md", "docs", "examples", "sdk/templates"])? {
        if ["sh", "console", "span"].contains(&&*code.language) {
            for words in commands(&code.text) {
                count += 1;
                let fault = fault_of(&words, code.language != "span");
                faults.extend(fault.map(|it| format!("{}: {it}\n", code.page.display())));
            }
        }
    }
    assert!(faults.is_empty(), "{faults}");
    assert!(count > 100, "only {count} commands were found");
    Ok(())
}

#[test]
fn every_manifest_in_the_pages_for_authors_is_valid() -> Result<()> {
    let mut count = 0;
    for code in code_in(&["docs/agents"])?.iter().filter(|it| it.language == "toml") {
        count += 1;
        if let Err(refusal) = format!("name = 'a'\nmodule = 'a'\n{}", code.text).parse::<Manifest>()
        {
            panic!("{}: {refusal:?}\n{}", code.page.display(), code.text);
        }
    }
    assert!(count > 10, "only {count} manifests were found");
    Ok(())
}
