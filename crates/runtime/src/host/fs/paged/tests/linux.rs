//! Makes the same random calls here and in a real directory, and compares every answer.

use std::os::fd::OwnedFd;

use driftwood_image::{Backing, Source};
use rustix::fs::{self as linux, AtFlags, FileType, OFlags};
use rustix::io::Errno;

use super::*;

const HANDLES: usize = 3;

/// A path, and the handle that it starts from in place of the top directory.
type Path = (Option<usize>, String);

#[derive(Clone, Debug)]
pub enum Call {
    Open(usize, Path, Open),
    Close(usize),
    Write(usize, u64, usize, u8),
    Read(usize, u64, usize),
    Truncate(usize, u64),
    Stat(Path, bool),
    List(Path),
    MakeDirectory(Path),
    Symlink(String, Path),
    ReadLink(Path),
    Link(Path, Path),
    Rename(Path, Path),
    Unlink(Path),
    RemoveDirectory(Path),
    /// These two are nothing to Linux.
    Restore,
    Evict,
}

pub fn calls() -> impl Strategy<Value = Vec<Call>> {
    let name =
        prop_oneof![40 => "[abc]", 2 => "\\.", 1 => "\\.\\.", 1 => "x{255,256}", 1 => "y{50}"];
    let names = prop_oneof![6 => Just(1usize), 4 => Just(2), 1 => Just(3), 1 => 0..5usize]
        .prop_flat_map(move |count| prop::collection::vec(name.clone(), count));
    let text = (names, prop::bool::weighted(0.08)).prop_map(|(names, slash)| {
        names.join("/") + if slash && !names.is_empty() { "/" } else { "" }
    });
    let (handle, flag) = (0..HANDLES, prop::bool::weighted);
    let path = (prop::option::weighted(0.1, handle.clone()), text.clone()).boxed();
    let how = [flag(0.8), flag(0.5), flag(0.15), flag(0.1), flag(0.15), flag(0.6)].prop_map(
        |[follow, create, exclusive, truncate, directory, write]| Open {
            follow,
            create,
            exclusive,
            truncate,
            directory,
            write,
        },
    );
    let offset = prop_oneof![0..9000u64, 60_000..70_000u64, 4_250_000..4_270_000u64];
    let call = prop_oneof![
        8 => (handle.clone(), path.clone(), how).prop_map(|(a, b, c)| Call::Open(a, b, c)),
        1 => handle.clone().prop_map(Call::Close),
        5 => (handle.clone(), offset.clone(), 0..9000usize, 1..255u8).prop_map(|(a, b, c, d)| Call::Write(a, b, c, d)),
        5 => (handle.clone(), offset.clone(), 1..20_000usize).prop_map(|(a, b, c)| Call::Read(a, b, c)),
        2 => (handle, offset).prop_map(|(a, b)| Call::Truncate(a, b)),
        3 => (path.clone(), flag(0.5)).prop_map(|(a, b)| Call::Stat(a, b)),
        2 => path.clone().prop_map(Call::List),
        6 => path.clone().prop_map(Call::MakeDirectory),
        2 => (text, path.clone()).prop_map(|(a, b)| Call::Symlink(a.replace("..", "."), b)),
        1 => path.clone().prop_map(Call::ReadLink),
        2 => (path.clone(), path.clone()).prop_map(|(a, b)| Call::Link(a, b)),
        6 => (path.clone(), path.clone()).prop_map(|(a, b)| Call::Rename(a, b)),
        3 => path.clone().prop_map(Call::Unlink),
        3 => path.prop_map(Call::RemoveDirectory),
        1 => prop_oneof![Just(Call::Restore), Just(Call::Evict)],
    ];
    let climbs = |calls: &Vec<Call>| format!("{calls:?}").matches("..").count();
    prop::collection::vec(call, 1..150)
        .prop_filter("it could climb out", move |it| climbs(it) < DEPTH)
}

/// Both sides work this far down, so that `..` stays within what the test has made.
const DEPTH: usize = 24;

pub struct Ours {
    pub fs: Paged,
    top: Inode,
    handles: [Option<(Inode, bool)>; HANDLES],
    layers: Vec<bytes::Bytes>,
}

impl Ours {
    pub fn new() -> Self {
        let mut fs = with_workspace(1 << 30);
        let top = (0..DEPTH).fold(Inode::WORKSPACE, |dir, _| {
            fs.create_directory(dir, "down", 0).and(fs.lookup(dir, "down", false)).unwrap()
        });
        Self { fs, top, handles: [None; HANDLES], layers: Vec::new() }
    }

    pub fn call(&mut self, call: &Call) -> Result<String, NameError> {
        let (fs, handles, top) = (&mut self.fs, self.handles, self.top);
        let from = |(handle, _): &Path| handle.and_then(|it| handles[it]).map_or(top, |it| it.0);
        let writable = |handle: &usize| handles[*handle].filter(|it| it.1).map(|it| it.0);
        match call {
            Call::Open(handle, path, how) => {
                let new = (fs.open(from(path), &path.1, *how, 0)?, how.write);
                self.handles[*handle].replace(new).iter().for_each(|old| fs.close(old.0));
            }
            Call::Close(handle) => {
                self.handles[*handle].take().iter().for_each(|it| fs.close(it.0))
            }
            Call::Write(handle, at, len, byte) => {
                writable(handle)
                    .map(|it| fs.write_at(it, *at, &vec![*byte; *len], 0))
                    .transpose()?;
            }
            Call::Truncate(handle, len) => {
                _ = writable(handle).map(|it| fs.set_len(it, *len, 0)).transpose()?
            }
            Call::Read(handle, at, len) => {
                let mut bytes = vec![0; *len];
                let count =
                    handles[*handle].map_or(Ok(0), |it| fs.read_at(it.0, *at, &mut bytes))?;
                return Ok(digest(&bytes[..count]));
            }
            Call::Stat(path, follow) => {
                let Metadata { kind, links, size, .. } =
                    fs.metadata(fs.lookup(from(path), &path.1, *follow)?)?;
                return Ok(describe(kind, links, size));
            }
            Call::List(path) => {
                let listing = fs.list(fs.lookup(from(path), &path.1, true)?, 0)?;
                return Ok(sorted(listing.map(|line| line.name.to_owned()).collect()));
            }
            Call::MakeDirectory(path) => fs.create_directory(from(path), &path.1, 0)?,
            Call::Symlink(target, path) => fs.symlink(target, from(path), &path.1, 0)?,
            Call::ReadLink(path) => {
                return Ok(fs.read_link(fs.lookup(from(path), &path.1, false)?)?.into());
            }
            Call::Link(old, new) => {
                fs.link(fs.lookup(from(old), &old.1, false)?, from(new), &new.1, 0)?
            }
            Call::Rename(old, new) => fs.rename((from(old), &old.1), (from(new), &new.1), 0)?,
            Call::Unlink(path) => fs.remove_file(from(path), &path.1, 0)?,
            Call::RemoveDirectory(path) => fs.remove_directory(from(path), &path.1, 0)?,
            Call::Restore => {
                self.layers.push(capture(fs));
                *fs = restore(fs, &self.layers);
            }
            Call::Evict => {
                self.layers.push(capture(fs));
                let backings =
                    Backing::open(self.layers.iter().cloned().map(Source::from).collect());
                let memory = fs.pages_mut().memory().unwrap();
                memory.back_with(backings.unwrap().remove(1), true);
                while memory.is_evicting() {
                    memory.evict();
                }
            }
        }
        Ok(String::new())
    }
}

struct Theirs {
    top: OwnedFd,
    handles: [Option<(OwnedFd, bool)>; HANDLES],
    _dir: tempfile::TempDir,
}

impl Theirs {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let top = dir.path().join("down/".repeat(DEPTH));
        std::fs::create_dir_all(&top).unwrap();
        Self {
            top: std::fs::File::open(top).unwrap().into(),
            handles: Default::default(),
            _dir: dir,
        }
    }

    fn call(&mut self, call: &Call) -> Result<String, Errno> {
        let (Self { top, handles, .. }, all) = (&*self, linux::Mode::RWXU);
        let from =
            |(handle, _): &Path| handle.and_then(|it| handles[it].as_ref()).map_or(top, |it| &it.0);
        let writable = |handle: &usize| handles[*handle].as_ref().filter(|it| it.1).map(|it| &it.0);
        match call {
            Call::Open(handle, path, how) => {
                self.handles[*handle] =
                    Some((linux::openat(from(path), &path.1, flags(*how), all)?, how.write));
            }
            Call::Close(handle) => self.handles[*handle] = None,
            Call::Write(handle, at, len, byte) => {
                writable(handle)
                    .map(|it| rustix::io::pwrite(it, &vec![*byte; *len], *at))
                    .transpose()?;
            }
            Call::Truncate(handle, len) => {
                _ = writable(handle).map(|it| linux::ftruncate(it, *len)).transpose()?
            }
            Call::Read(handle, at, len) => {
                let (mut bytes, handle) = (vec![0; *len], handles[*handle].as_ref());
                let count =
                    handle.map_or(Ok(0), |it| rustix::io::pread(&it.0, &mut bytes[..], *at))?;
                return Ok(digest(&bytes[..count]));
            }
            Call::Stat(path, follow) => {
                let how = if *follow { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
                let stat = linux::statx(from(path), &path.1, how, linux::StatxFlags::BASIC_STATS)?;
                let kind = match FileType::from_raw_mode(stat.stx_mode.into()) {
                    FileType::Directory => Kind::Directory,
                    FileType::Symlink => Kind::Symlink,
                    _ => Kind::File,
                };
                return Ok(describe(kind, stat.stx_nlink.into(), stat.stx_size));
            }
            Call::List(path) => {
                let dir =
                    linux::openat(from(path), &path.1, OFlags::DIRECTORY, linux::Mode::empty())?;
                let (mut buffer, mut names) = (Vec::with_capacity(4096), Vec::new());
                let mut listing = linux::RawDir::new(dir, buffer.spare_capacity_mut());
                while let Some(entry) = listing.next() {
                    names.push(entry?.file_name().to_string_lossy().into_owned());
                }
                return Ok(sorted(names));
            }
            Call::MakeDirectory(path) => linux::mkdirat(from(path), &path.1, all)?,
            Call::Symlink(target, path) => linux::symlinkat(target, from(path), &path.1)?,
            Call::ReadLink(path) => {
                return Ok(linux::readlinkat(from(path), &path.1, Vec::new())?
                    .into_string()
                    .unwrap());
            }
            Call::Link(old, new) => {
                linux::linkat(from(old), &old.1, from(new), &new.1, AtFlags::empty())?
            }
            Call::Rename(old, new) => linux::renameat(from(old), &old.1, from(new), &new.1)?,
            Call::Unlink(path) => linux::unlinkat(from(path), &path.1, AtFlags::empty())?,
            Call::RemoveDirectory(path) => {
                linux::unlinkat(from(path), &path.1, AtFlags::REMOVEDIR)?
            }
            Call::Restore | Call::Evict => {}
        }
        Ok(String::new())
    }
}

fn flags(how: Open) -> OFlags {
    let flags = [
        (!how.follow, OFlags::NOFOLLOW),
        (how.create, OFlags::CREATE),
        (how.exclusive, OFlags::EXCL),
        (how.truncate, OFlags::TRUNC),
        (how.directory, OFlags::DIRECTORY),
        (how.write, OFlags::RDWR),
    ];
    flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).collect()
}

fn name_of(errno: Errno) -> &'static str {
    match errno {
        Errno::BUSY => "EBUSY",
        Errno::EXIST => "EEXIST",
        Errno::INVAL => "EINVAL",
        Errno::ISDIR => "EISDIR",
        Errno::LOOP => "ELOOP",
        Errno::NAMETOOLONG => "ENAMETOOLONG",
        Errno::NOENT => "ENOENT",
        Errno::NOTDIR => "ENOTDIR",
        Errno::NOTEMPTY => "ENOTEMPTY",
        Errno::PERM => "EPERM",
        other => panic!("{other}"),
    }
}

/// File systems differ in the links and the size of a directory.
fn describe(kind: Kind, links: u64, size: u64) -> String {
    format!("{kind:?} {:?}", (kind != Kind::Directory).then_some((links, size)))
}

fn digest(bytes: &[u8]) -> String {
    format!("{} bytes, {:x}", bytes.len(), xxhash_rust::xxh3::xxh3_64(bytes))
}

fn sorted(mut names: Vec<String>) -> String {
    names.sort();
    names.join(" ")
}

/// Kernels differ in which they report of a slash after a file's name and a target that contains the source.
fn is_wrong_twice(call: &Call, errors: Option<(&str, &str)>) -> bool {
    matches!(call, Call::Rename(old, new) if old.1.ends_with('/') || new.1.ends_with('/'))
        && errors == Some(("ENOTDIR", "ENOTEMPTY"))
}

proptest! {
    #[test]
    fn every_call_answers_as_linux_does_through_restores_and_evictions(calls in calls()) {
        let (mut ours, mut theirs) = (Ours::new(), Theirs::new());
        for call in &calls {
            let answer = ours.call(call).map_err(NameError::errno);
            let expected = theirs.call(call).map_err(name_of);
            prop_assert!(
                answer == expected || is_wrong_twice(call, answer.clone().err().zip(expected.clone().err())),
                "{call:?} gives {answer:?}, and on Linux {expected:?}"
            );
        }
    }
}
