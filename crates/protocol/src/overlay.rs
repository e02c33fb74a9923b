//! A module that holds only a project's own files, and names the **base** that has all the rest.
//!
//! An interpreter with its libraries is a hundred megabytes, and most deploys change a few lines of a script.
//! So the base is an ordinary module, which many overlays share. An overlay's name ends with its base's, and
//! whoever keeps the one therefore knows to keep the other.
//!
//! ```text
//! what a build writes   the Wasm that becomes the base │ a custom section with the project's files
//! an abridged upload    ABRIDGED │ that Wasm's SHA-256 │ the same section
//! an overlay, stored    OVERLAY │ length u32 │ an envelope with an Overlay in postcard │ its edition
//! ```

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::envelope::{self, Unreadable};
use crate::text::label;
use crate::{FormatLevel, ModuleHash};

const ABRIDGED: &[u8] = b"\0dwa";
const OVERLAY: &[u8] = b"\0dwo";
const SECTION: &str = "driftwood.project";

/// The level that introduced these layouts. A later one must not rename an unchanged app's module.
const LEVEL: FormatLevel = FormatLevel::V4;

/// Each file and each folder of a module takes some hundreds of bytes in every process that loads it, however small it is.
const FILES_MAX: usize = 250_000;
const FOLDERS_MAX: usize = 50_000;
/// No guest could name a longer one.
const PATH_BYTES_MAX: usize = 4_095;

/// Files, by their paths from the guest's root.
pub type ProjectFiles = BTreeMap<String, Bytes>;

/// The SHA-256 of the Wasm that a base was prepared from.
pub type Source = [u8; 32];

/// What is stored for each revision of a project in Python or TypeScript.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlay {
    /// The module that has the code.
    pub base: ModuleHash,
    /// By this, the next deploy is seen to have the same base.
    pub source: Source,
    /// The names in the base's root. Files elsewhere cannot clash with any of the base's.
    pub roots: BTreeSet<String>,
    /// Where both have a path, programs see these.
    pub files: ProjectFiles,
}

impl Overlay {
    /// It as it is stored, before it is [marked](crate::edition::Edition::mark).
    pub fn encode(&self) -> Vec<u8> {
        let body = seal(self);
        [OVERLAY, &length_of(body.len()).to_le_bytes(), &body].concat()
    }

    /// Reads a stored module, which is damaged unless it is an overlay.
    pub fn decode(module: &[u8]) -> Result<Self, Unreadable> {
        let (length, rest) =
            module.strip_prefix(OVERLAY).and_then(<[u8]>::split_first_chunk).unzip();
        let body = length.zip(rest).and_then(|(it, rest)| rest.get(..u32::from_le_bytes(*it) as _));
        unseal(body.unwrap_or_default())
    }

    /// Whether `files` can take the place of these, judging by the base's roots alone.
    pub fn has_room_for(&self, files: &ProjectFiles) -> bool {
        files.keys().all(|path| !self.roots.contains(root_of(path)))
    }
}

/// Refuses files whose tree would take far more memory than they do. The `paths` are in order.
///
/// This is for new modules. One that has been stored opens whatever it has.
pub fn check_paths<'a>(paths: impl IntoIterator<Item = &'a str>) -> Result<(), String> {
    let (mut folders, mut previous) = (0, "");
    for (index, path) in paths.into_iter().enumerate() {
        if path.len() > PATH_BYTES_MAX {
            return Err(format!("the path `{}` is over {PATH_BYTES_MAX} bytes", label(path)));
        }
        let known =
            path.bytes().zip(previous.bytes()).take_while(|(ours, its)| ours == its).count();
        folders += path.bytes().skip(known).filter(|it| *it == b'/').count();
        if folders > FOLDERS_MAX || index >= FILES_MAX {
            return Err(too_many());
        }
        previous = path;
    }
    Ok(())
}

/// Refuses [`ProjectFiles`] in postcard that are too many, without decoding them.
pub fn check_count(encoded: &[u8]) -> Result<(), String> {
    let count = postcard::take_from_bytes::<usize>(encoded).map_or(0, |it| it.0);
    if count > FILES_MAX { Err(too_many()) } else { Ok(()) }
}

fn too_many() -> String {
    format!("a module may have {FILES_MAX} files in {FOLDERS_MAX} folders at most")
}

/// The first name in a path.
pub fn root_of(path: &str) -> &str {
    path.split('/').next().unwrap_or(path)
}

impl ModuleHash {
    /// The name of a stored module, of either kind.
    pub fn of(module: &[u8]) -> Self {
        let own = Self(format!("{:x}", Sha256::digest(module)));
        Overlay::decode(module).map(|it| own.over(&it.base)).unwrap_or(own)
    }

    /// The name of the overlay whose bytes have this hash.
    #[must_use]
    pub fn over(&self, base: &Self) -> Self {
        Self(format!("{self}-{base}"))
    }

    /// If it is an overlay, the module that it cannot run without.
    pub fn base(&self) -> Option<Self> {
        self.0.split_once('-').map(|(_, base)| Self(base.into()))
    }

    /// Itself, and its base if it has one.
    pub fn with_base(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::once(self.clone()).chain(self.base())
    }

    /// Whether `other` is this, or its base.
    pub fn needs(&self, other: &Self) -> bool {
        self == other || self.0.split_once('-').is_some_and(|(_, base)| base == other.0)
    }
}

/// The custom section with which a build ends its Wasm. Its last four bytes are its own length.
pub fn project_section(files: &ProjectFiles) -> Vec<u8> {
    let body = seal(files);
    let length = length_of(section_header(0).len() + body.len() + size_of::<u32>());
    [&section_header(length), &body, &length.to_le_bytes()[..]].concat()
}

/// A section's size is in LEB128, which may be padded to five bytes.
fn section_header(section_bytes: u32) -> Vec<u8> {
    let size = section_bytes.saturating_sub(6);
    let digit = |place: u32| (size >> (7 * place)).to_le_bytes()[0] & 0x7f;
    let size = (0..5).map(|place| if place < 4 { digit(place) | 0x80 } else { digit(place) });
    let name = length_of(SECTION.len()).to_le_bytes()[0];
    std::iter::once(0).chain(size).chain([name]).chain(SECTION.bytes()).collect()
}

/// An author's Wasm that ends with a [`project_section`].
pub struct Project<'a> {
    /// All that precedes the section.
    pub shared: &'a [u8],
    section: &'a [u8],
}

impl<'a> Project<'a> {
    /// Nothing if it has no such section, as in Go.
    pub fn of(wasm: &'a [u8]) -> Option<Self> {
        let length = u32::from_le_bytes(*wasm.last_chunk()?);
        let (shared, section) = wasm.split_at(wasm.len().checked_sub(length as usize)?);
        section.starts_with(&section_header(length)).then_some(Self { shared, section })
    }

    /// What is in the section.
    pub fn files(&self) -> Result<ProjectFiles, Unreadable> {
        unseal(self.body())
    }

    /// As [`check_count`].
    pub fn check_count(&self) -> Result<(), String> {
        envelope::open(self.body()).map_or(Ok(()), |it| check_count(it.1))
    }

    fn body(&self) -> &[u8] {
        let body = section_header(0).len()..self.section.len() - size_of::<u32>();
        self.section.get(body).unwrap_or_default()
    }

    /// The digest of the shared part.
    pub fn source(&self) -> Source {
        self.abridged_source().unwrap_or_else(|| Sha256::digest(self.shared).into())
    }

    /// That digest, if it stands in place of the part.
    pub fn abridged_source(&self) -> Option<Source> {
        self.shared.strip_prefix(ABRIDGED)?.try_into().ok()
    }

    /// What is enough to upload if the cluster has the base.
    pub fn abridged(&self) -> Vec<u8> {
        [ABRIDGED, &self.source(), self.section].concat()
    }
}

/// Wasm has no longer sections, and an upload is shorter still. One that is cut is found to be damaged.
fn length_of(bytes: usize) -> u32 {
    u32::try_from(bytes).unwrap_or(u32::MAX)
}

fn seal(value: &impl Serialize) -> Vec<u8> {
    envelope::wrap(LEVEL, &postcard::to_stdvec(value).expect("it is plain data"))
}

fn unseal<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    postcard::from_bytes(envelope::open(bytes)?.1).map_err(|_| Unreadable::Damaged)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::edition::Edition;

    #[test]
    fn files_are_refused_for_a_long_path_or_for_their_number_and_a_folder_counts_once() {
        let check = |count: usize, path: fn(usize) -> String| {
            check_paths(BTreeSet::from_iter((0..count).map(path)).iter().map(|it| &**it))
        };
        assert_eq!(check(FILES_MAX, |it| format!("a/b/{}/{it}", it % (FOLDERS_MAX - 2))), Ok(()));
        assert_eq!(check(FILES_MAX + 1, |it| it.to_string()), Err(too_many()));
        assert_eq!(check(26, |it| format!("{it}/{}b", "a/".repeat(2_000))), Err(too_many()));
        assert!(check(1, |_| "a/".repeat(3_000_000)).is_err_and(|it| it.len() < 1_000));
        assert_eq!(check_count(&postcard::to_stdvec(&(FILES_MAX + 1)).unwrap()), Err(too_many()));
    }

    fn files() -> ProjectFiles {
        [("app/a".into(), "text".into())].into()
    }

    fn overlay() -> Overlay {
        let (base, roots) = (ModuleHash("b".into()), ["lib".into()].into());
        Overlay { base, source: [7; 32], roots, files: files() }
    }

    #[test]
    fn the_layouts_at_level_4_are_frozen() {
        let stored = [
            "0064776f38000000050162",
            "0707070707070707070707070707070707070707070707070707070707070707",
            "01036c696201056170702f6104746578741062016b",
        ];
        assert_eq!(hex::encode(overlay().encode()), stored.concat());
        let section = [
            "00a780808000116472696674776f6f642e70726f6a656374",
            "0501056170702f61047465787426636d8f2d000000",
        ];
        assert_eq!(hex::encode(project_section(&files())), section.concat());
    }

    #[test]
    fn an_overlay_of_any_edition_is_named_for_its_bytes_and_its_base() {
        let mut stored = overlay().encode();
        let own = Edition(3).mark(&mut stored, |_| false).unwrap();
        assert_eq!(Overlay::decode(&stored), Ok(overlay()));
        assert_eq!(ModuleHash::of(&stored), own.over(&overlay().base));
        assert_eq!(ModuleHash::of(&stored).base(), Some(overlay().base));
        assert_eq!(ModuleHash::of(b"\0asm").base(), None);
    }

    #[test]
    fn an_abridged_upload_has_the_same_source_and_files() {
        let wasm = [b"shared", &project_section(&files())[..]].concat();
        let whole = Project::of(&wasm).unwrap();
        assert_eq!((whole.shared, whole.abridged_source()), (&b"shared"[..], None));
        let abridged = whole.abridged();
        let abridged = Project::of(&abridged).unwrap();
        assert_eq!(abridged.abridged_source(), Some(whole.source()));
        assert_eq!(abridged.files(), Ok(files()));
    }

    proptest! {
        #[test]
        fn damage_is_never_taken_for_other_files(at: prop::sample::Index, flip in 1..=255u8) {
            let mut wasm = project_section(&files());
            *at.get_mut(&mut wasm) ^= flip;
            prop_assert!(Project::of(&wasm).is_none_or(|it| it.files().is_err()));
        }
    }
}
