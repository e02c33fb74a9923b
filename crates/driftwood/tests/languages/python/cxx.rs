//! Errors inside C++'s own library.

use std::fs;

use anyhow::Result;

use crate::project::{APP, Project, output};

fn run(source: &str) -> Result<String> {
    let source = format!("from cxx.native import call\n{source}");
    let project = Project::bare("python", "main.py", &source)?;
    project.write("requirements.txt", "./.library")?;
    project.write(
        ".library/pyproject.toml",
        "[project]\nname = 'cxx'\nversion = '1'\n[tool.setuptools.package-data]\ncxx = ['*.so']",
    )?;
    project.write(".library/src/cxx/__init__.py", "")?;
    let extension = project.path(".library/src/cxx/native.cpython-314-wasm32-emscripten.so");
    fs::write(extension, wat::parse_str(include_str!("cxx.wat"))?)?;
    project.build()?;
    output(project.driftwood().args(["run", APP]))
}

#[test]
fn stoi_and_its_kin_give_a_number_or_throw_to_the_extension() -> Result<()> {
    let source = "
for which, name in enumerate(['stoi', 'stol', 'stoul', 'stoll', 'stoull', 'stof', 'stod']):
    for word in '', 'word':
        assert call(which, word) == ('St16invalid_argument', name + ': no conversion')
    assert call(which, '9' * 400) == ('St12out_of_range', name + ': out of range')
    print(*call(which, '12.5x'), *call(which, ' ' * 20 + '7'))
";
    let (whole, fraction) = ("12.0 2 7.0 21\n", "12.5 4 7.0 21\n");
    let expected = [whole, "18.0 0 7.0 0\n", whole, whole, whole, fraction, fraction];
    assert_eq!(run(source)?, expected.concat());
    Ok(())
}

/// The bug is open: see `journal/bugs/stoi-ended-a-python-program.md`.
#[test]
fn expected_failure_an_index_past_the_end_of_a_string_throws_to_the_extension() {
    let error = run("assert call(7, 'ab') == (98, 0)\ncall(7, '')").unwrap_err().to_string();
    assert!(error.contains("out_of_range"), "{error}");
}
