//! Shows that bookies are in this client's reach, before it needs them.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::proto::wire::Priority;
use crate::{BookieState, Client, Error, LedgerId};

const LIST_AGE_MAX: Duration = Duration::from_secs(5);
const CONNECT_EVERY: Duration = Duration::from_secs(5);

impl Client {
    /// Keeps a connection open to each bookie that is registered, so that no seal or failover waits for a handshake.
    pub async fn stay_connected(&self) -> Infallible {
        loop {
            if let Ok(bookie_list) = self.bookie_list_within(LIST_AGE_MAX).await {
                let registered = bookie_list.iter().filter(|it| it.is_in_service());
                self.bookies.connect_ahead(registered.map(|it| it.address.as_str()));
            }
            sleep(CONNECT_EVERY).await;
        }
    }

    /// Returns once so many bookies have answered a read as are `enough` of those that are registered.
    pub async fn reach(&self, enough: impl FnOnce(usize) -> usize) -> Result<(), Error> {
        let bookie_list = self.bookie_list_within(LIST_AGE_MAX).await?;
        let registered = bookie_list.iter().filter(|it| it.state != BookieState::Unregistered);
        let mut answers = FuturesUnordered::from_iter(
            registered
                .map(|it| self.bookies.read(&it.address, LedgerId::new(0), 0..1, Priority::High)),
        );
        let (enough, mut reached) = (enough(answers.len()), 0);
        while reached < enough {
            let Some(answer) = answers.next().await else {
                return Err(Error::Unavailable(format!("{reached} bookies answer, of {enough}")));
            };
            reached += usize::from(answer.is_ok());
        }
        Ok(())
    }
}
