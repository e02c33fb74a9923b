//! Tokio's `watch`, except that tasks are woken in the order in which they began to wait. Tokio's order
//! is random, and a simulation would not repeat itself.

use std::sync::Arc;

use tokio::sync::watch::error::RecvError;
use tokio::sync::{Notify, watch};

/// The channel closes before those who wait are woken.
pub struct Sender<T>(watch::Sender<T>, WakeOnDrop);

struct WakeOnDrop(Arc<Notify>);

/// Sees the latest value.
#[derive(Clone)]
pub struct Receiver<T>(watch::Receiver<T>, Arc<Notify>);

/// A channel that starts with `value`.
pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let ((sender, receiver), waiters) = (watch::channel(value), Arc::<Notify>::default());
    (Sender(sender, WakeOnDrop(waiters.clone())), Receiver(receiver, waiters))
}

impl<T> Sender<T> {
    /// The latest value.
    pub fn borrow(&self) -> watch::Ref<'_, T> {
        self.0.borrow()
    }

    /// Another receiver, which has seen the latest value.
    pub fn subscribe(&self) -> Receiver<T> {
        Receiver(self.0.subscribe(), self.1.0.clone())
    }

    /// Sends `value`, and returns the one before.
    pub fn send_replace(&self, mut value: T) -> T {
        self.send_modify(|old| std::mem::swap(old, &mut value));
        value
    }

    /// Changes the value in place, and sends it.
    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.0.send_modify(modify);
        self.1.0.notify_waiters();
    }
}

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl<T> Receiver<T> {
    /// The latest value.
    pub fn borrow(&self) -> watch::Ref<'_, T> {
        self.0.borrow()
    }

    /// Counts the latest value as seen.
    pub fn mark_unchanged(&mut self) {
        self.0.mark_unchanged();
    }

    /// Waits for a value that has not been seen. Fails once the sender is gone.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        loop {
            let woken = self.1.notified();
            if self.0.has_changed()? {
                self.0.mark_unchanged();
                return Ok(());
            }
            woken.await;
        }
    }

    /// Waits until the value `is_awaited`. Fails if the sender goes first.
    pub async fn wait_for(&mut self, is_awaited: impl Fn(&T) -> bool) -> Result<(), RecvError> {
        while !is_awaited(&self.0.borrow_and_update()) {
            self.changed().await?;
        }
        Ok(())
    }
}
