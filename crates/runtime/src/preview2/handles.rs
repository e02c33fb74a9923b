//! The guest's handles: one table for every type, which is all that WASI asks of their numbers.

use driftwood_component::Violation;

use super::filesystem::{Descriptor, Listing};
use super::http::{Body, Fields, Future, Request, Response, Upload};
use super::ingress::Connection;
use super::names::Lookup;
use super::poll::Pollable;
use super::sockets::Tcp;
use super::streams::{Failure, Input, Output};
use super::{Call, Outcome, functions};
use crate::format::{Convert, Malformed, convert, require, stored};

/// Bounds all resources together. JavaScript engines drop theirs late or never, so a count of
/// handles that suited a heavy one would soon be used up.
const BUDGET_BYTES: usize = 64 << 20;

const UNKNOWN: Violation = Violation("a handle is not open, or is of another type");
const EXHAUSTED: Violation = Violation("the program holds 64 MiB of resources; drop some");

/// Never zero.
pub(super) type Handle = u32;

#[derive(Default)]
pub(super) struct Handles {
    slots: Vec<Option<Resource>>,
    free: Vec<Handle>,
    heap_bytes: usize,
}

/// A resource that has nothing to it, such as the network.
pub(super) struct Token;

/// One of the types of [`Resource`].
pub(super) trait Kind: Into<Resource> {
    fn of(resource: &Resource) -> Option<&Self>;
    fn of_mut(resource: &mut Resource) -> Option<&mut Self>;
    fn from_resource(resource: Resource) -> Option<Self>;
}

macro_rules! resources {
    ($($name:ident($type:ty),)*) => {
        pub(super) enum Resource {
            $($name($type),)*
        }

        $(
            impl From<$type> for Resource {
                fn from(resource: $type) -> Self {
                    Self::$name(resource)
                }
            }

            impl Kind for $type {
                fn of(resource: &Resource) -> Option<&Self> {
                    if let Resource::$name(it) = resource { Some(it) } else { None }
                }

                fn of_mut(resource: &mut Resource) -> Option<&mut Self> {
                    if let Resource::$name(it) = resource { Some(it) } else { None }
                }

                fn from_resource(resource: Resource) -> Option<Self> {
                    if let Resource::$name(it) = resource { Some(it) } else { None }
                }
            }
        )*
    };
}

resources! {
    Token(Token),
    Failure(Failure),
    Pollable(Pollable),
    Input(Input),
    Output(Output),
    Descriptor(Descriptor),
    Listing(Listing),
    Lookup(Lookup),
    Tcp(Box<Tcp>),
    Fields(Fields),
    Request(Box<Request>),
    Upload(Upload),
    Future(Future),
    Response(Response),
    Body(Body),
    Connection(Connection),
}

/// The budget charged for each slot. The guest can observe it, so it must not depend on the
/// compiler's layout.
const SLOT_BYTES: usize = 64;

impl Resource {
    fn heap_bytes(&self) -> usize {
        match self {
            Self::Tcp(_) => 2 * SLOT_BYTES,
            Self::Fields(fields) => fields.heap_bytes(),
            Self::Request(request) => request.heap_bytes(),
            Self::Response(response) => response.heap_bytes(),
            _ => 0,
        }
    }
}

impl Handles {
    pub fn insert(&mut self, resource: impl Kind) -> Outcome<Handle> {
        let resource = resource.into();
        self.heap_bytes += resource.heap_bytes();
        let handle = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            Handle::try_from(self.slots.len()).expect("the budget bounds the slots")
        });
        self.slots[handle as usize - 1] = Some(resource);
        self.check_budget().map(|()| handle)
    }

    /// The resource, of whatever type, if the handle is open.
    pub fn find(&self, handle: Handle) -> Option<&Resource> {
        self.slots.get(handle.wrapping_sub(1) as usize)?.as_ref()
    }

    pub fn get<T: Kind>(&self, handle: Handle) -> Outcome<&T> {
        Ok(self.find(handle).and_then(T::of).ok_or(UNKNOWN)?)
    }

    pub fn edit<T: Kind, R>(
        &mut self,
        handle: Handle,
        edit: impl FnOnce(&mut T) -> Outcome<R>,
    ) -> Outcome<R> {
        let slot = self.slots.get_mut(handle.wrapping_sub(1) as usize);
        let resource = slot.and_then(Option::as_mut).ok_or(UNKNOWN)?;
        let before = resource.heap_bytes();
        let outcome = edit(T::of_mut(resource).ok_or(UNKNOWN)?);
        self.heap_bytes = self.heap_bytes - before + resource.heap_bytes();
        self.check_budget().and(outcome)
    }

    pub fn set<T: Kind>(&mut self, handle: Handle, new: T) -> Outcome {
        self.edit(handle, |old| {
            *old = new;
            Ok(())
        })
    }

    /// Takes a resource that the guest has passed as `own`.
    pub fn take<T: Kind>(&mut self, handle: Handle) -> Outcome<T> {
        Ok(T::from_resource(self.remove(handle)?).ok_or(UNKNOWN)?)
    }

    fn remove(&mut self, handle: Handle) -> Outcome<Resource> {
        let slot = self.slots.get_mut(handle.wrapping_sub(1) as usize);
        let resource = slot.and_then(Option::take).ok_or(UNKNOWN)?;
        self.heap_bytes -= resource.heap_bytes();
        self.free.push(handle);
        Ok(resource)
    }

    fn check_budget(&self) -> Outcome {
        let within = self.slots.len() * SLOT_BYTES + self.heap_bytes <= BUDGET_BYTES;
        if within { Ok(()) } else { Err(EXHAUSTED.into()) }
    }
}

functions! { call;
    "canon#resource.drop"(handle) => call.release(handle)?;
}

impl Call<'_> {
    /// A parent may be dropped before its children, which then find it closed.
    pub(super) fn release(&mut self, handle: Handle) -> Outcome {
        let exchange = match self.handles.remove(handle)? {
            Resource::Descriptor(descriptor) => {
                self.host.fs.close(descriptor.inode);
                None
            }
            Resource::Tcp(tcp) => {
                tcp.socket().into_iter().for_each(|socket| self.host.net.close(socket));
                None
            }
            Resource::Upload(upload) => {
                self.exchanges.abandon_upload(upload.exchange, self.host);
                None
            }
            Resource::Request(request) => Some(request.exchange),
            Resource::Future(Future::Response(exchange)) => Some(exchange),
            Resource::Response(response) => response.body,
            Resource::Body(body) => Some(body.exchange),
            _ => None,
        };
        if let Some(exchange) = exchange {
            self.exchanges.remove(exchange, self.host);
        }
        Ok(())
    }
}

convert!(struct Handles as stored::Handles {
    slots, free,
} without { heap_bytes } then Self::recounted);
convert!(enum Resource as stored::Resource {
    Token(it), Failure(it), Pollable(it), Input(it), Output(it), Descriptor(it), Listing(it),
    Lookup(it), Tcp(it), Fields(it), Request(it), Upload(it), Future(it), Response(it), Body(it),
    Connection(it),
});

impl Convert<()> for Token {
    fn store(&self) {}

    fn load((): ()) -> Result<Self, Malformed> {
        Ok(Self)
    }
}

impl Handles {
    fn recounted(mut self) -> Result<Self, Malformed> {
        let mut free = self.free.clone();
        free.sort_unstable();
        let empty = (1u32..).zip(&self.slots).filter(|(_, slot)| slot.is_none());
        require(
            empty.map(|(handle, _)| handle).eq(free),
            "a handle is both open and free, or neither",
        )?;
        self.heap_bytes = self.slots.iter().flatten().map(Resource::heap_bytes).sum();
        Ok(self)
    }
}
