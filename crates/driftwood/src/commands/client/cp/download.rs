//! Copies files out of a program. All that it says of them may be hostile.

use std::path::Path;
use std::sync::Arc;

use anstream::eprintln;
use anyhow::{Context, Result, bail, ensure};
use driftwood_protocol::copy::{BATCH_BYTES, Found, ITEM_BYTES, MODE_COOKIE, Piece, Work};
use indicatif::ProgressBar;

use super::destination::{Destination, PartialFile};
use super::{Host, is_plain, own_name};

/// How often a file is begun again because the program has changed it.
const RESTARTS_MAX: u32 = 3;

/// The way to something from the source. A directory's entries share theirs, as both may be long.
#[derive(Clone, Default)]
struct Way {
    dir: Arc<str>,
    name: String,
}

impl Way {
    fn names(&self) -> Vec<&str> {
        self.dir.split('/').chain([&*self.name]).filter(|name| !name.is_empty()).collect()
    }
}

/// Something that has yet to be read, or the rest of it.
#[derive(Default)]
struct Wanted {
    way: Way,
    from: u64,
    /// What there is of a file so far, and its version.
    partial: Option<(PartialFile, u64)>,
    restarts: u32,
}

struct Download<'a> {
    source: &'a str,
    destination: Destination,
    progress: &'a ProgressBar,
    /// The next is last.
    wanted: Vec<Wanted>,
}

pub async fn run(
    host: &impl Host,
    source: &str,
    destination: &Path,
    progress: &ProgressBar,
) -> Result<()> {
    let destination = Destination::open(destination, own_name(source))?;
    let mut download = Download { source, destination, progress, wanted: vec![Wanted::default()] };
    while !download.wanted.is_empty() {
        let mut bytes = 0;
        let paths = download.wanted.iter().rev().map(|it| (download.path_of(it), it.from));
        let paths = Vec::from_iter(paths.take_while(|(path, _)| {
            let has_room = bytes < BATCH_BYTES;
            bytes += ITEM_BYTES + path.len();
            has_room
        }));
        let asked = paths.len();
        let found = host(Work::Read(paths)).await?;
        ensure!((1..=asked).contains(&found.len()), "the program's executor has answered amiss");
        let answered = download.wanted.split_off(download.wanted.len() - found.len());
        for (wanted, found) in answered.into_iter().rev().zip(found) {
            let path = download.path_of(&wanted);
            download.take(wanted, found).with_context(|| format!("cannot copy {path:?}"))?;
        }
    }
    Ok(())
}

impl Download<'_> {
    fn path_of(&self, wanted: &Wanted) -> String {
        wanted.way.names().iter().fold(self.source.to_owned(), |path, name| path + "/" + name)
    }

    fn take(&mut self, wanted: Wanted, found: Found) -> Result<()> {
        let names = &wanted.way.names();
        match found {
            // Any other has been deleted since its directory was listed.
            Found::Nothing => ensure!(!names.is_empty(), "the program has no such file"),
            Found::Symlink(target) if stays_inside(&target, names.len()) => {
                self.destination.make_link(names, &target)?
            }
            Found::Symlink(target) if names.is_empty() => {
                bail!("it is a link to {target:?}; copy that")
            }
            Found::Symlink(target) => self.progress.suspend(|| {
                eprintln!(
                    "left out {:?}, a link that may lead out of the copy: {target:?}",
                    self.path_of(&wanted)
                );
            }),
            Found::Mode(mode) => self.destination.make_directory(names, mode)?,
            Found::Directory(..) if wanted.from == MODE_COOKIE => {
                self.destination.make_directory(names, 0o777)?
            }
            Found::Directory(entries, rest) => {
                self.wanted.extend(rest.map(|from| Wanted {
                    way: wanted.way.clone(),
                    from,
                    ..Wanted::default()
                }));
                let dir = Arc::<str>::from(names.join("/"));
                for name in entries {
                    ensure!(is_plain(&name), "it holds {name:?}, which is no name");
                    self.wanted
                        .push(Wanted { way: Way { dir: dir.clone(), name }, ..Wanted::default() });
                }
                // This is answered before its entries are, and makes it.
                if wanted.from == 0 {
                    self.wanted.push(Wanted { from: MODE_COOKIE, ..wanted });
                }
            }
            Found::File(piece) => self.take_piece(wanted, &piece)?,
        }
        Ok(())
    }

    fn take_piece(
        &mut self,
        Wanted { way, from, partial, restarts }: Wanted,
        piece: &Piece,
    ) -> Result<()> {
        ensure!(piece.offset == from && piece.next() != Some(from), "another piece was asked for");
        let mut file = match partial {
            None if from == 0 => self.destination.begin_file(&way.names(), piece.mode)?,
            Some((file, version)) if version == piece.version => file,
            // It has changed, or was a directory a moment ago.
            _ => {
                ensure!(
                    restarts < RESTARTS_MAX,
                    "the program keeps changing it; copy it while the program is idle, or from a fork"
                );
                self.wanted.push(Wanted { way, restarts: restarts + 1, ..Wanted::default() });
                return Ok(());
            }
        };
        file.append(&piece.bytes)?;
        self.progress.inc(piece.bytes.len() as u64);
        match piece.next() {
            Some(from) => self.wanted.push(Wanted {
                way,
                from,
                partial: Some((file, piece.version)),
                restarts,
            }),
            None => file.finish()?,
        }
        Ok(())
    }
}

/// Whether a link that is `depth` names below the source leads to something within that. A `..` after a name
/// will not do, since the name may be another link.
fn stays_inside(target: &str, depth: usize) -> bool {
    let names = Vec::from_iter(target.split('/').filter(|name| !matches!(*name, "" | ".")));
    let up = names.iter().take_while(|name| **name == "..").count();
    !target.starts_with('/') && up < depth && !names[up..].contains(&"..")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::fs;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn file(version: u64, offset: u64, size: u64) -> Found {
        Found::File(Piece {
            version,
            size,
            mode: 0o4700,
            offset,
            bytes: version.to_string().into(),
        })
    }

    fn directory(names: &[&str]) -> Found {
        Found::Directory(names.iter().map(ToString::to_string).collect(), None)
    }

    async fn copy(to: &Path, find: impl Fn(&str, u64) -> Found) -> Result<()> {
        let host = async |work| match work {
            Work::Read(wanted) => Ok(wanted.iter().map(|(path, from)| find(path, *from)).collect()),
            Work::Write(_) => unreachable!(),
        };
        run(&host, "/w", to, &ProgressBar::hidden()).await
    }

    fn names_in(dir: &Path) -> Vec<String> {
        let mut names = Vec::from_iter(
            fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()),
        );
        names.sort();
        names
    }

    #[tokio::test]
    async fn no_name_and_no_link_makes_a_copy_write_outside_its_destination() {
        let dir = tempfile::tempdir().unwrap();
        let (outside, top) = (dir.path().join("outside"), dir.path().join("w"));
        fs::create_dir(&outside).and(fs::create_dir(&top)).unwrap();
        symlink(&outside, top.join("dir"))
            .and(symlink(outside.join("file"), top.join("file")))
            .unwrap();

        let absolute = outside.join("a").into_os_string().into_string().unwrap();
        for name in ["..", "../outside/a", &absolute, "", "dir", "file"] {
            let copied = copy(dir.path(), |path, _| match path {
                "/w" => directory(&[name]),
                "/w/dir" => directory(&["a"]),
                "/w/.." => directory(&["beside"]),
                _ => file(1, 0, 1),
            });
            assert_eq!(copied.await.is_ok(), name == "file", "{name}");
        }
        assert_eq!((names_in(&outside).len(), names_in(dir.path()).len()), (0, 2));
        assert_eq!(fs::symlink_metadata(top.join("file")).unwrap().permissions().mode(), 0o100_700);
    }

    #[tokio::test]
    async fn what_the_user_names_keeps_its_kind_and_its_permissions() {
        let dir = tempfile::tempdir().unwrap();
        let [private, link, pipe] = ["private", "link", "pipe"].map(|it| dir.path().join(it));
        fs::write(&private, "earlier").and(symlink(&private, &link)).unwrap();
        fs::set_permissions(&private, fs::Permissions::from_mode(0o600)).unwrap();
        for (version, to) in [(1, &link), (2, &private)] {
            copy(to, |_, _| file(version, 0, 1)).await.unwrap();
            assert_eq!(fs::read_to_string(&private).unwrap(), version.to_string());
            assert!(
                link.is_symlink() && private.metadata().unwrap().permissions().mode() == 0o100_600
            );
        }

        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
        let mut reader = fs::File::options().read(true).write(true).open(&pipe).unwrap();
        copy(&pipe, |_, _| file(3, 0, 1)).await.unwrap();
        assert!(!pipe.is_file());
        let mut byte = [0];
        std::io::Read::read_exact(&mut reader, &mut byte).unwrap();
        assert_eq!(&byte, b"3");
    }

    #[tokio::test]
    async fn a_file_is_not_given_the_name_of_a_directory_that_is_missing() {
        let dir = tempfile::tempdir().unwrap();
        let missing = dir.path().join("missing/");
        assert!(copy(&missing, |_, _| file(1, 0, 1)).await.is_err());
        copy(&missing, |_, _| directory(&[])).await.unwrap();
        assert!(missing.is_dir());
    }

    #[tokio::test]
    async fn a_private_directory_stays_private_and_its_owner_can_fill_it() {
        let dir = tempfile::tempdir().unwrap();
        let copied = copy(dir.path(), |path, from| match (path, from) {
            ("/w", MODE_COOKIE) => Found::Mode(0o500),
            ("/w", _) => directory(&["letter"]),
            _ => file(1, 0, 1),
        });
        copied.await.unwrap();
        assert_eq!(fs::metadata(dir.path().join("w")).unwrap().permissions().mode(), 0o40_700);
        assert_eq!(names_in(&dir.path().join("w")), ["letter"]);
    }

    #[tokio::test]
    async fn only_links_that_stay_inside_the_copy_are_made() {
        let dir = tempfile::tempdir().unwrap();
        let targets = ["a", "../d/a", "..", "../..", "/etc", "2/..", "./../../w"];
        let copied = copy(dir.path(), |path, _| match path.strip_prefix("/w/d/") {
            Some(index) => Found::Symlink(targets[index.parse::<usize>().unwrap()].into()),
            None if path == "/w" => directory(&["d"]),
            None => directory(&["0", "1", "2", "3", "4", "5", "6"]),
        });
        copied.await.unwrap();
        assert_eq!(names_in(&dir.path().join("w/d")), ["0", "1", "2"]);
    }

    #[tokio::test]
    async fn a_file_that_changes_while_it_is_read_arrives_as_one_version_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        for (last_version, is_copied) in [(2, true), (9, false)] {
            let version = Cell::new(0);
            let copied = copy(dir.path(), |_, offset| {
                version.set(last_version.min(version.get() + 1));
                file(version.get(), offset, 2)
            });
            assert_eq!(copied.await.is_ok(), is_copied);
            assert_eq!(
                (fs::read(dir.path().join("w")).unwrap(), names_in(dir.path()).len()),
                (b"22".into(), 1)
            );
        }
    }
}
