//! Decides whether an answer is whole, which it is only if its protocol says so.
//!
//! Where a protocol has a last event, only that counts. Otherwise HTTP's framing, `[DONE]` or a 204 does.
//! A close, a refusal and a silence say nothing, because a server that has died or has forgotten the
//! answer gives the same.

use serde::{Deserialize, Serialize};

/// How an answer says that it is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protocol {
    /// OpenAI's and Gemini's have a last event, which `[DONE]` may follow.
    #[default]
    Model,
    /// A call of MCP ends with its response.
    McpCall,
    /// Other server-sent events need not have a last one.
    Plain,
}

/// How far an answer has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Running,
    /// A plain body has ended with its connection, between two events. It may be whole or cut.
    Closed,
    /// A plain body has ended inside an event, so its server owes at least that one.
    Torn,
    /// The model's last event has passed. Only `[DONE]` can be missing.
    Finished,
    /// Nothing is missing.
    Done,
}

/// Something that the server has done.
#[derive(Clone, Copy, Debug)]
pub enum Sign {
    /// An event that has an id, and is not the last.
    Event,
    /// One that has data, and no id.
    UnnamedEvent,
    /// The event that the protocol sends last. For plain events, that is `[DONE]`.
    LastEvent,
    /// A model's `[DONE]`.
    Trailer,
    /// The body has ended where its length or its chunks said.
    FramedEnd,
    /// The body has ended with its connection.
    Close,
    /// The body has ended inside an event.
    Tear,
    /// A request for the rest has been answered with a 204.
    NoContent,
}

impl Stage {
    pub fn after(self, sign: Sign, protocol: Protocol) -> Self {
        use Protocol::{McpCall, Model, Plain};
        match (protocol, self, sign) {
            (Model, _, Sign::LastEvent) => Self::Finished,
            (Model, Self::Finished, Sign::Trailer | Sign::FramedEnd | Sign::Close) => Self::Done,
            (McpCall | Plain, _, Sign::LastEvent) => Self::Done,
            (Model | Plain, _, Sign::Event) => Self::Running,
            (Plain, Self::Running | Self::Closed, Sign::FramedEnd | Sign::NoContent) => Self::Done,
            (Plain, Self::Running, Sign::Close) => Self::Closed,
            // A feed may say `[DONE]` after each of its answers.
            (Plain, Self::Done, Sign::UnnamedEvent) => Self::Running,
            (Plain, Self::Running | Self::Closed | Self::Done, Sign::Tear) => Self::Torn,
            _ => self,
        }
    }

    pub fn is_whole(self) -> bool {
        matches!(self, Self::Finished | Self::Done)
    }
}

#[cfg(test)]
mod tests {
    use super::Sign::*;
    use super::*;

    #[test]
    fn where_there_is_a_last_event_nothing_else_makes_an_answer_whole() {
        for protocol in [Protocol::Model, Protocol::McpCall] {
            for sign in [Event, Trailer, FramedEnd, Close, Tear, NoContent] {
                assert_eq!(Stage::Running.after(sign, protocol), Stage::Running, "{sign:?}");
            }
            assert!(Stage::Running.after(LastEvent, protocol).is_whole());
        }
    }

    #[test]
    fn plain_events_are_whole_by_their_framing_their_last_word_or_a_204() {
        for (signs, is_whole) in [
            (&[Event, FramedEnd][..], true),
            (&[LastEvent, Tear], false),
            (&[LastEvent, UnnamedEvent, Close], false),
            (&[Close, NoContent], true),
            (&[Tear, Event, FramedEnd], true),
            (&[Event, Close, Close], false),
            (&[LastEvent, Event, Close], false),
            (&[Tear, NoContent], false),
        ] {
            let stage = signs.iter().fold(Stage::Running, |at, it| at.after(*it, Protocol::Plain));
            assert_eq!(stage.is_whole(), is_whole, "{signs:?}");
        }
    }
}
