//! Quotas, checkpoints and damage. `linux.rs` compares the rest with the kernel.

mod linux;

use driftwood_image::{Image, Layer, OwnedMemory, merge};
use proptest::prelude::*;

use super::*;
use crate::format::Convert;
use crate::host::fs::{Files, level_1};

const ROOT: Inode = Inode::ROOT;

fn bundle() -> Arc<Bundle> {
    let mut files = Files::default();
    files.insert("workspace/bundled", "hidden");
    Arc::new(Bundle::new(&files).unwrap())
}

fn with_workspace(workspace_bytes: u64) -> Paged {
    Paged::new(bundle(), FileLimits { workspace_bytes, ..FileLimits::default() }, Mode::Fastest)
}

fn create(fs: &mut dyn Operations, path: &str) -> Result<Inode, Error> {
    fs.open(ROOT, path, Open { create: true, write: true, ..Open::default() }, 7)
}

fn write(fs: &mut dyn Operations, path: &str, bytes: &[u8]) -> Result<Inode, Error> {
    let inode = create(fs, path)?;
    fs.close(inode);
    fs.write_at(inode, 0, bytes, 7).map(|_| inode)
}

fn read(fs: &Paged, path: &str) -> Result<Vec<u8>, Error> {
    let inode = fs.lookup(ROOT, path, true)?;
    let mut bytes = vec![0; fs.metadata(inode)?.size.try_into().unwrap()];
    fs.read_at(inode, 0, &mut bytes).map(|_| bytes)
}

fn names(fs: &Paged, path: &str) -> Vec<String> {
    let listing = fs.list(fs.lookup(ROOT, path, true).unwrap(), AFTER_DOTS).unwrap();
    listing.map(|line| line.name.to_owned()).collect()
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

fn capture(fs: &mut Paged) -> bytes::Bytes {
    let (heap, _) = OwnedMemory::new(4096, Mode::Portable).capture();
    heap.and(fs.pages_mut().capture().unwrap().unwrap()).encode()
}

fn restore(fs: &Paged, layers: &[bytes::Bytes]) -> Paged {
    let (mut restored, image) = (Paged::load(fs.store()).unwrap(), Image::open(layers.into()));
    restored.mount(bundle());
    restored.pages_mut().attach(image.unwrap().of_memory(1).as_ref(), Mode::Fastest).unwrap();
    restored
}

/// How much of the files' memory the kernel has had to find room for.
fn resident_bytes(fs: &mut Paged) -> usize {
    let memory = fs.pages_mut().memory().unwrap().bytes().as_ptr_range();
    let (memory, mut is_ours) = (memory.start.addr()..memory.end.addr(), false);
    let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
    let kib = maps.lines().filter_map(|line| {
        if let Some(Ok(start)) = line.split_once('-').map(|it| usize::from_str_radix(it.0, 16)) {
            is_ours = memory.contains(&start);
        }
        let kib = line.strip_prefix("Rss:").filter(|_| is_ours)?;
        kib.trim_end_matches("kB").trim().parse::<usize>().ok()
    });
    kib.sum::<usize>() << 10
}

#[test]
fn a_program_that_writes_no_file_has_no_second_memory() {
    let mut fs = with_workspace(1 << 20);
    let tmp = fs.open(ROOT, "/tmp", Open::default(), 7).unwrap();
    fs.close(tmp);
    assert_eq!((names(&fs, "/workspace"), read(&fs, "/tmp/a")), (vec![], Err(Error::NotFound)));
    assert!(fs.pages_mut().memory().is_none());
}

#[test]
fn a_workspace_hides_the_bundles_and_outlives_its_place_in_the_manifest() {
    let mut fs = with_workspace(0);
    assert_eq!(write(&mut fs, "/workspace/a", b"a"), Err(Error::ReadOnly));
    fs.limits.workspace_bytes = 1 << 20;
    write(&mut fs, "/workspace/a", b"a").unwrap();
    fs.limits.workspace_bytes = 0;
    assert_eq!(names(&fs, "/"), ["tmp", "dev", "workspace"]);
    assert_eq!(names(&fs, "/tmp/../workspace"), ["a"]);
    assert_eq!(write(&mut fs, "/workspace/b", b""), Err(Error::NoSpace));
    write(&mut fs, "/workspace/a", b"rewritten").unwrap();
    fs.remove_file(ROOT, "/workspace/a", 7).unwrap();
    assert_eq!(names(&fs, "/workspace"), ["bundled"]);
}

#[test]
fn a_programs_own_root_can_be_written_to_and_keeps_what_is_mounted_in_it() {
    let mut fs = Paged { root: Inode::OWN_ROOT, ..with_workspace(1 << 20) };
    write(&mut fs, "/workspace/../../dev/../a", b"a").unwrap();
    assert_eq!(names(&fs, "/"), ["tmp", "dev", "workspace", "a"]);
    assert_eq!(fs.remove_directory(ROOT, "/workspace", 7), Err(Error::Forbidden));
    assert_eq!(fs.rename((ROOT, "/tmp"), (ROOT, "/b"), 7), Err(NameError::Busy));
    assert_eq!(fs.rename((ROOT, "/a"), (ROOT, "/tmp/a"), 7), Ok(()));
}

#[test]
fn each_tree_has_its_own_quota_and_no_name_crosses_over() {
    let mut fs = with_workspace(9 << 10);
    let file = write(&mut fs, "/workspace/a", &[1; 5000]).unwrap();
    assert_eq!(fs.write_at(file, 8000, &[2; 193], 7), Err(Error::NoSpace));
    assert_eq!(fs.write_at(file, u64::MAX, &[2], 7), Err(Error::NoSpace));
    assert_eq!(fs.set_len(file, u64::MAX, 7), Err(Error::NoSpace));
    assert_eq!(fs.create_directory(ROOT, "/workspace/d", 7), Err(Error::NoSpace));
    assert_eq!(read(&fs, "/workspace/a").unwrap(), [1; 5000]);

    let fitted = (0..).take_while(|it| write(&mut fs, &format!("/tmp/{it}"), &[3; 1024]).is_ok());
    assert_eq!(fitted.count(), 16 << 10);
    assert_eq!(fs.rename((ROOT, "/tmp/0"), (ROOT, "/workspace/a"), 7), Err(NameError::CrossDevice));
    assert_eq!(fs.link(file, ROOT, "/tmp/link", 7), Err(NameError::CrossDevice));
    assert_eq!(fs.remove_directory(ROOT, "/workspace", 7), Err(Error::ReadOnly));
}

#[test]
fn a_file_reaches_to_the_end_of_the_largest_workspace_and_its_holes_take_no_memory() {
    let mut fs = with_workspace(FileLimits::MAX.workspace_bytes);
    let file = create(&mut fs, "/workspace/a").unwrap();
    let empty_bytes = fs.allocated_bytes();
    let edges = [16, 16 + 1024, 16 + 2048, (1 << 20) - 2].map(|block: u64| block * 4096 - 2);
    for at in edges {
        fs.write_at(file, at, b"edge", 7).unwrap();
    }
    assert!(fs.allocated_bytes() < 100 << 10);
    for at in edges.into_iter().rev() {
        let mut seen = [[9; 6]; 2];
        fs.set_len(file, at + 5, 7).unwrap();
        fs.read_at(file, at - 1, &mut seen[0]).unwrap();
        fs.set_len(file, at + 1, 7).and(fs.set_len(file, at + 5, 7)).unwrap();
        fs.read_at(file, at - 1, &mut seen[1]).unwrap();
        assert_eq!(seen, [*b"\0edge\0", *b"\0e\0\0\0\0"]);
    }
    fs.set_len(file, 0, 7).unwrap();
    assert_eq!(fs.allocated_bytes(), empty_bytes);
}

#[test]
fn a_listing_that_is_resumed_among_changes_has_each_lasting_name_once() {
    let mut fs = with_workspace(1 << 30);
    for index in 0..2000 {
        write(&mut fs, &format!("/workspace/old-{index:0>0$}", index % 250), b"").unwrap();
    }
    let (mut cookie, mut seen) = (AFTER_DOTS, Vec::new());
    let next = |fs: &Paged, cookie| {
        let line = fs.list(Inode::WORKSPACE, cookie).unwrap().next()?;
        Some((line.cookie, line.name.to_owned()))
    };
    while let Some((after, name)) = next(&fs, cookie) {
        cookie = after;
        if name.starts_with("old") {
            let new = name.replace("old", "new");
            fs.rename((Inode::WORKSPACE, &name), (Inode::WORKSPACE, &new), 7).unwrap();
            seen.push(name);
        }
    }
    assert_eq!((seen.len(), names(&fs, "/workspace").len()), (2000, 2000));
}

#[test]
fn the_inode_of_a_deleted_file_does_not_lead_to_the_next() {
    let mut fs = with_workspace(0);
    let old = write(&mut fs, "/tmp/old", b"old").unwrap();
    fs.remove_file(ROOT, "/tmp/old", 7).unwrap();
    assert_ne!(write(&mut fs, "/tmp/new", b"new"), Ok(old));
    assert_eq!(fs.write_at(old, 0, b"lost", 7), Err(Error::NotFound));
}

#[test]
fn new_code_frees_the_files_that_only_the_old_codes_handles_kept() {
    let mut fs = with_workspace(1 << 20);
    let file = create(&mut fs, "/workspace/a").unwrap();
    fs.remove_file(ROOT, "/workspace/a", 7).unwrap();
    fs.write_at(file, 0, &noise(100_000), 7).unwrap();
    assert!(!fs.is_empty());
    fs.close_all();
    assert!(fs.is_empty() && fs.allocated_bytes() < 10_000);
}

#[test]
fn a_restore_loads_only_the_pages_that_are_then_touched() {
    let (mut fs, contents) = (with_workspace(1 << 30), noise(20_000));
    for dir in 0..20 {
        fs.create_directory(ROOT, &format!("/workspace/{dir}"), 7).unwrap();
        for file in 0..50 {
            write(&mut fs, &format!("/workspace/{dir}/{file}"), &contents).unwrap();
        }
    }
    let base = capture(&mut fs);
    let mut fs = restore(&fs, std::slice::from_ref(&base));
    assert_eq!(resident_bytes(&mut fs), 0);
    assert_eq!(read(&fs, "/workspace/13/37"), Ok(contents));
    assert!(resident_bytes(&mut fs) < 500_000);

    let [base, after_reading] = [base, capture(&mut fs)].map(|it| Layer::open(it).unwrap());
    assert_eq!(after_reading.id_of(1), base.id_of(1));
}

#[test]
fn a_restore_reads_the_index_of_a_region_and_checks_its_sum_only_once_that_is_touched() {
    let mut fs = with_workspace(1 << 30);
    write(&mut fs, "/workspace/near", b"near").unwrap();
    let far = write(&mut fs, "/workspace/far", &vec![1; 30 << 20]).unwrap();
    let stale = capture(&mut fs);
    fs.pages_mut().memory().unwrap().bytes_mut()[20 << 20] = 2;
    capture(&mut fs);

    let mut fs = restore(&fs, &[stale]);
    let check = |fs: &mut Paged| fs.pages_mut().memory().unwrap().check();
    assert_eq!((read(&fs, "/workspace/near").unwrap(), check(&mut fs)), (b"near".into(), Ok(())));
    fs.read_at(far, 20 << 20, &mut [0]).unwrap();
    assert_eq!(check(&mut fs), Err(driftwood_image::Corrupt::NotAsCaptured));
}

#[test]
fn deleted_files_leave_memory_and_the_next_base_whether_or_not_they_were_loaded() {
    let mut fs = with_workspace(1 << 30);
    // Together they reach past the first bitmap's blocks.
    write(&mut fs, "/workspace/cold", &noise(8 << 20)).unwrap();
    let mut layers = vec![capture(&mut fs)];
    let mut fs = restore(&fs, &layers);
    let warm = [1, 2, 3].repeat(43 << 20);
    write(&mut fs, "/workspace/warm", &warm).and(write(&mut fs, "/tmp/kept", b"kept")).unwrap();
    layers.push(capture(&mut fs));
    assert!(read(&fs, "/workspace/warm").unwrap() == warm);

    for path in ["/workspace/warm", "/workspace/cold"] {
        fs.remove_file(ROOT, path, 7).unwrap();
    }
    layers.push(capture(&mut fs));
    let base = merge(&layers).unwrap();
    assert!(resident_bytes(&mut fs) < 8 << 20 && base.len() < 10_000, "{}", base.len());
    assert_eq!(read(&restore(&fs, &[base]), "/tmp/kept").unwrap(), b"kept");
}

#[test]
fn the_tmp_of_level_1_is_imported_with_its_links_and_times() {
    let mut old = level_1::FileSystem::new(bundle());
    old.create_directory(ROOT, "/tmp/d", 5).unwrap();
    let file = write(&mut old, "/tmp/d/a", b"kept").unwrap();
    old.link(file, ROOT, "/tmp/hard", 8).unwrap();
    old.symlink("d/../d/a", ROOT, "/tmp/soft", 9).unwrap();
    write(&mut old, "/tmp/rest", &vec![1; (32 << 20) - 5 * ENTRY_BYTES - 12]).unwrap();

    let (mut new, export) = (with_workspace(0), old.export());
    new.import(&export[..9], true).and(new.import(&export[9..], false)).unwrap();
    let Metadata { links, modified, .. } = new.walk().resolve(ROOT, "/tmp/soft", true).unwrap();
    write(&mut new, "/tmp/hard", b"K").unwrap();
    assert_eq!((links, modified, read(&new, "/tmp/soft").unwrap()), (2, 7, b"Kept".into()));
    assert_eq!(new.used.tmp_bytes, 32 << 20);
}

proptest! {
    #[test]
    fn pages_that_read_as_zeros_or_worse_cause_no_panic(
        before in linux::calls(), after in linux::calls(), damage: [(u8, bool); 3],
    ) {
        let mut ours = linux::Ours::new();
        write(&mut ours.fs, "/tmp/first", b"").unwrap();
        before.iter().for_each(|call| _ = ours.call(call));
        let pages = ours.fs.pages_mut().memory().unwrap().bytes_mut().as_chunks_mut::<4096>().0;
        for (page, is_zeros) in damage {
            let other = if is_zeros { [0; 4096] } else { pages[usize::from(page / 8) % pages.len()] };
            pages[usize::from(page) % pages.len().min(8)] = other;
        }
        after.iter().for_each(|call| _ = ours.call(call));
    }
}
