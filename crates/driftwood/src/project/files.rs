//! The manifest's `files`, less what no guest should be handed by accident.
//!
//! A local cluster's directory is in the project by default, and has the token and the keys. A link
//! in somebody else's project can lead to anything that its deployer may read.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_runtime::Files;

use crate::cluster_file::ClusterFile;
use crate::local;
use crate::report::failure;

/// Reads `dir`, which is the `files` of the manifest at or in `project`.
pub fn read_files(project: &Path, dir: &Path) -> anyhow::Result<Files> {
    let project = if project.is_dir() { project.to_owned() } else { project.with_file_name(".") };
    let mut walk =
        Walk { roots: vec![resolve(&project)?], open: Vec::new(), files: Files::default() };
    // The manifest may name a directory outside in so many words, but not by way of a link.
    for step in dir.components().collect::<PathBuf>().ancestors().filter(|step| step.is_symlink()) {
        if resolve(&step.with_file_name("."))?.starts_with(&walk.roots[0]) {
            walk.check_is_inside(step, &resolve(step)?)?;
        }
    }
    walk.roots.push(resolve(dir)?);
    walk.add("", dir)?;
    Ok(walk.files)
}

struct Walk {
    /// Where links may lead: the project, less its hidden files, and the directory that was named.
    roots: Vec<PathBuf>,
    /// The directories that are being read, each within the last.
    open: Vec<PathBuf>,
    files: Files,
}

impl Walk {
    fn add(&mut self, name: &str, path: &Path) -> anyhow::Result<()> {
        let (real, cannot_read) = (resolve(path)?, || format!("cannot read {}", path.display()));
        self.check_is_inside(path, &real)?;
        if let Some(cluster) = cluster_of(&real) {
            let why = format!("is part of the cluster in {}, with its keys", cluster.display());
            return Err(refusal(path, &why));
        }
        if real.is_file() && !name.is_empty() {
            self.files.insert(name, fs::read(&real).with_context(cannot_read)?);
            return Ok(());
        }
        if self.open.contains(&real) {
            return Err(refusal(path, "leads back to a directory that it is in"));
        }
        self.open.push(real);
        for entry in fs::read_dir(path).with_context(cannot_read)? {
            let entry = entry.with_context(cannot_read)?;
            self.add(&Path::new(name).join(entry.file_name()).to_string_lossy(), &entry.path())?;
        }
        self.open.pop();
        Ok(())
    }

    fn check_is_inside(&self, path: &Path, real: &Path) -> anyhow::Result<()> {
        if self.roots[1..].iter().any(|named| real.starts_with(named)) {
            return Ok(());
        }
        let Ok(inside) = real.strip_prefix(&self.roots[0]) else {
            return Err(refusal(path, &format!("leads out of the project, to {}", real.display())));
        };
        // pnpm keeps every package in a hidden directory.
        let mut parts = inside.iter().take_while(|part| *part != "node_modules");
        if parts.any(|part| part.as_encoded_bytes().starts_with(b".")) {
            let why =
                format!("leads to {}, which is hidden and may hold secrets", inside.display());
            return Err(refusal(path, &why));
        }
        Ok(())
    }
}

/// The directory of the local cluster that `path` is part of. Other files may lie there too.
fn cluster_of(path: &Path) -> Option<&Path> {
    path.ancestors().find_map(|part| {
        let (dir, name) = (part.parent()?, part.file_name()?.to_str()?);
        let cluster = ClusterFile::read(dir).ok()??;
        local::owns(&cluster, name).then_some(dir)
    })
}

fn resolve(path: &Path) -> anyhow::Result<PathBuf> {
    path.canonicalize().with_context(|| format!("cannot read {}", path.display()))
}

fn refusal(path: &Path, why: &str) -> anyhow::Error {
    failure(
        format!("cannot give {} to programs: it {why}", path.display()),
        "point `files` at a directory that holds only what every program of the app may read",
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::process::Command;

    use bytes::Bytes;

    use super::*;

    /// The names of what is packed from `files`, in a project that `script` has filled.
    fn packed(script: &str, files: &str) -> Result<Vec<String>, String> {
        let top = tempfile::tempdir().unwrap();
        let cluster = r#"{"api": "", "apis": [], "token": "secret", "nodes": []}"#;
        let script = format!(
            "set -e; mkdir -p outside project/data; echo >outside/key; cd project; echo >data/a
             up() {{ mkdir -p $1/embedded; echo >$1/embedded/x; echo '{cluster}' >$1/cluster.json; }}
             {script}"
        );
        assert!(
            Command::new("sh").args(["-c", &script]).current_dir(&top).status().unwrap().success()
        );
        let project = top.path().join("project");
        let files =
            read_files(&project, &project.join(files)).map_err(|error| error.to_string())?;
        Ok(BTreeMap::<String, Bytes>::from(files).into_keys().collect())
    }

    #[test]
    fn a_clusters_files_and_links_that_leave_the_project_are_refused_by_name() {
        for (script, files, named) in [
            ("up .driftwood", ".", ".driftwood/"),
            ("up .driftwood", ".driftwood/embedded", ".driftwood/embedded"),
            ("up .driftwood; ln -s ../.driftwood/cluster.json data/b", "data", "data/b"),
            ("ln -s ../../outside/key data/b", "data", "data/b"),
            ("ln -s ../../outside data/b", "data", "data/b"),
            ("ln -s ../outside linked", "linked", "linked"),
            ("ln -s ../outside linked", "linked/.", "linked"),
            ("ln -s .. linked", "linked/outside", "linked"),
            ("echo >.env; ln -s ../.env data/b", "data", "data/b"),
            ("mkdir .git; ln -s .git linked", "linked", "linked"),
            ("ln -s . data/b", "data", "data/b"),
        ] {
            let refusal = packed(script, files).expect_err(script);
            assert!(refusal.starts_with("cannot give") && refusal.contains(named), "{refusal}");
        }
    }

    #[test]
    fn links_within_the_project_and_a_directory_that_the_manifest_names_are_packed() {
        let script = "up .; echo >b; ln -s ../b data/b; echo {} >data/cluster.json";
        assert_eq!(packed(script, "data").unwrap(), ["a", "b", "cluster.json"]);
        assert_eq!(packed("", "../outside").unwrap(), ["key"]);
        assert_eq!(packed("mv data .out; ln -s a .out/b", ".out").unwrap(), ["a", "b"]);
        let script = "p=node_modules/.pnpm; mkdir -p $p; echo >$p/b; ln -s ../$p/b data/b";
        assert_eq!(packed(script, "data").unwrap(), ["a", "b"]);
    }
}
