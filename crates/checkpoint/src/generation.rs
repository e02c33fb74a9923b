//! Empty objects by which a cluster tells its store from an old copy of it, and itself from a copy of itself.

use std::fmt;

use bytes::Bytes;
use driftwood_protocol::Tag;
use serde::{Deserialize, Serialize};

use crate::{Error, Store};

/// Store nodes list a directory of this depth with one request, and a higher one by reading every name.
const DIRECTORY: &str = "cluster/generations";

/// How far a cluster has got. Each is noted in its metadata before it is put in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// It only rises.
    pub number: u64,
    /// Random, since a copy of the cluster would count to the same numbers.
    pub tag: Tag,
}

impl Generation {
    fn parse(key: &str) -> Option<Self> {
        let (number, tag) = key.strip_prefix(DIRECTORY)?.strip_prefix('/')?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, tag: Tag(u64::from_str_radix(tag, 16).ok()?) })
    }
}

/// Its key.
impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{DIRECTORY}/{}-{}", self.number, self.tag)
    }
}

/// A generation as one store has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Which it is.
    pub generation: Generation,
    /// When and where the backend says that it was written, which differs in a copy of the store.
    pub stamp: String,
}

impl Store {
    /// Those that the store has, oldest first. Like `owners`, it works while the store is barred.
    pub async fn generations(&self) -> Result<Vec<Sighting>, Error> {
        let sight = |object: object_store::ObjectMeta| {
            let written_ms = object.last_modified.timestamp_millis();
            Some(Sighting {
                generation: Generation::parse(object.location.as_ref())?,
                stamp: format!("{written_ms} {}", object.e_tag.unwrap_or_default()),
            })
        };
        let mut sightings =
            Vec::from_iter(self.markers(DIRECTORY).await?.into_iter().filter_map(sight));
        sightings.sort_by_key(|it| it.generation);
        Ok(sightings)
    }

    /// Adds one, and reads it back.
    pub async fn put_generation(&self, generation: Generation) -> Result<(), Error> {
        self.mark_generation(generation).await?;
        self.download(&generation.to_string(), crate::Urgency::User).await.map(drop)
    }

    /// Adds one, with a single request.
    pub async fn mark_generation(&self, generation: Generation) -> Result<(), Error> {
        let key = &generation.to_string();
        self.objects(key)?;
        self.upload(key, Bytes::new()).await
    }
}
