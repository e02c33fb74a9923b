//! Writes the lists in `docs/reference` from the code, and holds the pages to them.

mod commands;
mod manifest;
mod metrics;

use std::{env, fs};

use driftwood_lab::guest::repository;

/// Ends the part of a page that is written by hand.
const MARK: &str = "<!-- `make reference` writes the rest of this page from the code. -->\n";

fn assert_current(page: &str, generated: &str) {
    let path = repository().join("docs/reference").join(page);
    let text = fs::read_to_string(&path).unwrap();
    let (introduction, stored) = text.split_once(MARK).expect("the page has the mark");
    if env::var_os("DRIFTWOOD_WRITE_REFERENCE").is_some() {
        return fs::write(path, [introduction, MARK, generated].concat()).unwrap();
    }
    let first = stored.lines().zip(generated.lines()).find(|(old, new)| old != new);
    assert!(stored == generated, "{page} is stale: run `make reference`\n{first:#?}");
}

#[test]
fn the_manual_lists_the_commands_that_the_binary_has() {
    assert_current("commands.md", &commands::for_users());
}

#[test]
fn the_manual_lists_the_flags_that_nodes_take() {
    assert_current("nodes.md", &commands::for_nodes());
}

#[test]
fn the_manual_lists_the_keys_that_a_manifest_may_have() {
    assert_current("manifest.md", &manifest::keys());
}

#[test]
fn the_manual_lists_the_metrics_that_nodes_serve() {
    assert_current("metrics.md", &metrics::by_role());
}
