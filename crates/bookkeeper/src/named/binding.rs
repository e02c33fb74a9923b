//! What a name means, in either of the forms that `layout.rs` describes, and the steps that change it.

use bytes::{Buf, Bytes};
use zookeeper_client::{Client, Error as ZkError, MultiWriter, Stat};

use super::index::Mark;
use super::layout::{
    LOOSE_NAMES_PER_BUCKET, LOST_SUFFIX, bucket_path, ledger_path, name_path, pack_of_id,
    pack_of_name, pack_path, require_absent, tombstone_path,
};
use super::losses::add_notice;
use super::pack::{Entry, Pack};
use crate::zookeeper::{PERSISTENT, read_data};
use crate::{LedgerId, Version};

#[derive(Clone, Copy)]
pub struct Binding {
    pub id: LedgerId,
    pub mark: Option<Mark>,
    /// That of the name's znode, if it is loose.
    loose_version: Option<i32>,
}

/// All that the index had of one name at one moment. Whatever changes it requires that it still has.
pub struct Slot<'a> {
    name: &'a str,
    pub binding: Option<Binding>,
    pack: Pack,
    is_bucket_full: bool,
}

impl<'a> Slot<'a> {
    pub async fn read(zk: &Client, name: &'a str) -> Result<Self, ZkError> {
        let number = pack_of_name(name);
        let mut nodes =
            read_data(zk, [name_path(name), pack_path(number), bucket_path(name)]).await?;
        let (bucket, pack, loose) = (nodes.pop().flatten(), nodes.pop().flatten(), nodes.pop());
        let pack = Pack::new(number, pack)?;
        let binding = Binding::of(name, loose.flatten(), &pack)?;
        let is_bucket_full = bucket.is_some_and(|it| it.1.num_children >= LOOSE_NAMES_PER_BUCKET);
        Ok(Self { name, binding, pack, is_bucket_full })
    }

    pub fn packed_metadata(&self) -> Option<&Bytes> {
        self.pack.entries.get(self.name).map(|entry| &entry.metadata)
    }

    /// Makes the name mean `new`, and deletes what it meant.
    pub fn bind(mut self, multi: &mut MultiWriter<'_>, new: Entry) -> Result<(), ZkError> {
        let name = self.name;
        assert_eq!(pack_of_id(new.id), pack_of_name(name), "it could not be found by its id");
        let is_packed = match self.binding {
            Some(before) => {
                before.unbind(multi, name, &mut self.pack)?;
                before.loose_version.is_none()
            }
            None => self.is_bucket_full && self.pack.has_room(),
        };
        change_mark(multi, name, new.id, None, new.mark)?;
        if is_packed {
            require_absent(multi, &name_path(name))?;
            self.pack.entries.insert(name.to_owned(), new);
            return self.pack.add_write(multi);
        }
        multi.add_create(&ledger_path(new.id), &new.metadata, &PERSISTENT)?;
        multi.add_create(&name_path(name), &encode(new.id, new.mark), &PERSISTENT)?;
        self.pack.add_check(multi)
    }

    /// Replaces the metadata, which was read at `version`, and the mark of the ledger that the name means.
    pub fn rewrite(
        mut self,
        multi: &mut MultiWriter<'_>,
        version: Version,
        new: Entry,
    ) -> Result<(), ZkError> {
        let (name, before) = (self.name, self.binding.ok_or(ZkError::NoNode)?);
        change_mark(multi, name, new.id, before.mark, new.mark)?;
        if before.loose_version.is_none() {
            self.pack.entries.insert(name.to_owned(), new);
            return self.pack.add_write(multi);
        }
        multi.add_set_data(&ledger_path(new.id), &new.metadata, Some(version.0))?;
        multi.add_set_data(&name_path(name), &encode(new.id, new.mark), before.loose_version)
    }
}

impl Binding {
    /// From the name's own znode and its pack, which were read together.
    pub fn of(
        name: &str,
        loose: Option<(Vec<u8>, Stat)>,
        pack: &Pack,
    ) -> Result<Option<Self>, ZkError> {
        let Some((data, stat)) = loose else {
            let packed = |it: &Entry| Self { id: it.id, mark: it.mark, loose_version: None };
            return Ok(pack.entries.get(name).map(packed));
        };
        let mut data = &data[..];
        let (Ok(id), Ok(mark)) = (data.try_get_u64(), data.try_get_u8()) else {
            return Err(ZkError::UnexpectedError(format!("the node of `{name}` is damaged")));
        };
        let (id, mark) = (LedgerId::new(id), Mark::decode(mark));
        Ok(Some(Self { id, mark, loose_version: Some(stat.version) }))
    }

    /// The caller writes `pack` if this has taken the name from it.
    pub fn unbind(
        self,
        multi: &mut MultiWriter<'_>,
        name: &str,
        pack: &mut Pack,
    ) -> Result<(), ZkError> {
        if self.loose_version.is_some() {
            // This also makes the transaction fail if the name has been given to another.
            multi.add_delete(&ledger_path(self.id), None)?;
            multi.add_delete(&name_path(name), self.loose_version)?;
        } else {
            pack.entries.remove(name);
        }
        multi.add_create(&tombstone_path(self.id), &[], &PERSISTENT)?;
        change_mark(multi, name, self.id, self.mark, None)
    }
}

/// The metadata of a ledger in either form. The version means something only if it is loose.
pub async fn read_ledger(zk: &Client, id: LedgerId) -> Result<Option<(Bytes, Version)>, ZkError> {
    let mut nodes = read_data(zk, [pack_path(pack_of_id(id)), ledger_path(id)]).await?;
    if let Some((metadata, stat)) = nodes.pop().flatten() {
        return Ok(Some((metadata.into(), Version(stat.version))));
    }
    let pack = Pack::new(pack_of_id(id), nodes.pop().flatten())?;
    Ok(pack.find(id).map(|entry| (entry.metadata.clone(), Version(0))))
}

fn encode(id: LedgerId, mark: Option<Mark>) -> Vec<u8> {
    [&id.bits().to_be_bytes()[..], &[Mark::encode(mark)]].concat()
}

/// Creates and deletes the nodes that mirror the mark.
fn change_mark(
    multi: &mut MultiWriter<'_>,
    name: &str,
    id: LedgerId,
    before: Option<Mark>,
    after: Option<Mark>,
) -> Result<(), ZkError> {
    let paths = |mark: Mark| {
        let beside_name = (mark == Mark::Lost).then(|| name_path(name) + LOST_SUFFIX);
        beside_name.into_iter().chain([format!("{}/{id}", mark.directory())])
    };
    if before != after {
        for path in before.into_iter().flat_map(paths) {
            multi.add_delete(&path, None)?;
        }
        for path in after.into_iter().flat_map(paths) {
            multi.add_create(&path, name.as_bytes(), &PERSISTENT)?;
        }
        if after == Some(Mark::Lost) {
            add_notice(multi, name)?;
        }
    }
    Ok(())
}
