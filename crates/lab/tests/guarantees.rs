//! The documents name tests, which must not be renamed or removed behind their backs.

use std::fs;
use std::path::Path;

use driftwood_lab::guest::repository;

fn sources(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) if path.extension() == Some("rs".as_ref()) => fs::read_to_string(path).unwrap(),
        Err(_) => String::new(),
    }
}

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let code = sources(&repository().join("crates"));
    let pages = ["docs/guarantees.md", "crates/lab/GUARANTEES.md"];
    let text = pages.map(|it| fs::read_to_string(repository().join(it)).unwrap()).concat();
    let quoted = text.split('`').skip(1).step_by(2);
    let names: Vec<_> = quoted.filter(|word| word.matches('_').count() > 2).collect();
    let missing: Vec<_> =
        names.iter().filter(|name| !code.contains(&format!("fn {name}("))).collect();
    assert!(names.len() >= 15 && missing.is_empty(), "{missing:?}");
}
