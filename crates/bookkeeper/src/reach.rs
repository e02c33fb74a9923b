//! Shows that bookies are in this client's reach, before it needs them.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::proto::wire::Priority;
use crate::{BookieState, Client, Error, LedgerId};

const LIST_AGE_MAX: Duration = Duration::from_secs(5);

impl Client {
    /// Returns once so many bookies have answered a read as are `enough` of those that are registered.
    pub async fn reach(&self, enough: impl FnOnce(usize) -> usize) -> Result<(), Error> {
        let bookie_list = self.bookie_list_within(LIST_AGE_MAX).await?;
        let registered = bookie_list.iter().filter(|it| it.state != BookieState::Unregistered);
        // A question that was dropped would take its connection with it.
        let mut answers = FuturesUnordered::from_iter(registered.map(|it| {
            let (client, address) = (self.clone(), it.address.clone());
            tokio::spawn(async move {
                client.bookies.read(&address, LedgerId::new(0), 0..1, Priority::High).await.is_ok()
            })
        }));
        let (enough, mut reached) = (enough(answers.len()), 0);
        while reached < enough {
            let Some(answer) = answers.next().await else {
                return Err(Error::Unavailable(format!("{reached} bookies answer, of {enough}")));
            };
            reached += usize::from(matches!(answer, Ok(true)));
        }
        Ok(())
    }
}
