//! Which machine and volume a directory is on. A snapshot of the volume has all that is in it, but not these.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};

/// Where drivers give a volume's own name, which unlike its number outlasts a reboot.
const VOLUME_NAMES: [&str; 6] =
    ["wwid", "serial", "device/wwid", "device/vpd_pg80", "dm/uuid", "loop/backing_file"];

/// The parts that [`MetadataDisks`](driftwood_controller::MetadataDisks) has after a directory's id.
pub fn of(dir: &Path) -> io::Result<String> {
    Ok(under(Path::new("/"), fs::metadata(dir)?.dev()))
}

fn under(root: &Path, device: u64) -> String {
    let volume = root.join(format!("sys/dev/block/{}:{}", major(device), minor(device)));
    // Only root can read the hardware's id, and a machine's image may bring the other along.
    let machine =
        ["sys/class/dmi/id/product_uuid", "etc/machine-id"].map(|it| read(&root.join(it)));
    let parts = std::iter::once(names_of(&volume)).chain(machine);
    let digest = |it: Vec<u8>| {
        if it.is_empty() { String::new() } else { format!("{:08x}", crc32fast::hash(&it)) }
    };
    parts.map(|it| format!("/{}", digest(it))).collect()
}

/// A partition's are its disk's. A logical volume has its own, which a snapshot of the disks below keeps, and theirs.
fn names_of(volume: &Path) -> Vec<u8> {
    if volume.join("partition").exists() {
        return names_of(&volume.join(".."));
    }
    // The members of an array are replaced while it runs.
    let below = fs::read_dir(volume.join("slaves")).ok().filter(|_| volume.join("dm").exists());
    let mut names =
        Vec::from_iter(below.into_iter().flatten().flatten().map(|it| names_of(&it.path())));
    names.sort();
    names.dedup();
    names.extend(VOLUME_NAMES.map(|it| read(&volume.join(it))));
    names.concat()
}

fn read(file: &Path) -> Vec<u8> {
    fs::read(file).unwrap_or_default().trim_ascii().to_vec()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use rustix::fs::makedev;

    use super::*;

    /// A logical volume with that number, on a partition of a disk with that serial.
    fn seen(number: u32, serial: &str, machine: &str) -> Vec<String> {
        let root = tempfile::tempdir().unwrap();
        let volume = format!("sys/dev/block/253:{number}");
        for (file, text) in [
            (&*format!("{volume}/dm/uuid"), "LVM-1"),
            ("disk/wwid", serial),
            ("disk/part/partition", "1"),
            ("etc/machine-id", machine),
        ] {
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        let below = root.path().join(volume).join("slaves");
        fs::create_dir(&below).unwrap();
        symlink(root.path().join("disk/part"), below.join(format!("part{number}"))).unwrap();
        under(root.path(), makedev(253, number)).split('/').skip(1).map(str::to_owned).collect()
    }

    #[test]
    fn another_volume_or_machine_shows_and_another_number_does_not() {
        let original = seen(0, "a", "m");
        let changes =
            |other: Vec<String>| Vec::from_iter(other.iter().zip(&original).map(|(a, b)| a != b));
        assert_eq!(changes(seen(1, "a", "m")), [false, false, false]);
        assert_eq!(changes(seen(0, "b", "m")), [true, false, false]);
        assert_eq!(changes(seen(0, "a", "n")), [false, false, true]);
        assert_eq!(seen(0, "a", "\n")[1..], ["", ""]);
    }
}
