//! Lets a test stop a node at a named point, where a signal from outside would arrive only by luck.
//!
//! The test makes the file `PID.POINT` in the folder that `DRIFTWOOD_TEST_STOP_POINTS` names. When
//! that process gets to the point, it writes what it was doing to `PID.POINT.reached`, and sends
//! itself `SIGSTOP`. Without the `stop-points` feature all this is compiled away. With it, a release
//! build does not compile.

#[cfg(all(feature = "stop-points", not(debug_assertions)))]
compile_error!("the `stop-points` feature lets a file freeze a node, and must never be released");

/// A moment at which a node's death or pause is worth a test.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopPoint {
    /// An executor has stored a layer, whose key is the detail, and has told nobody.
    LayerStored,
    /// An executor has been given a program, and has yet to rebuild it.
    Assigned,
    /// It has replayed that program's past, and has yet to run it.
    Replayed,
    /// A sleeper could be put away. Its executor has yet to say so, or the leader has just heard it.
    Storable,
    /// It has been. Its executor has yet to say so, or the leader has just heard it.
    PutAway,
    /// The leader has chosen an executor for a long sleeper, and has yet to save that.
    Waking,
    /// The leader has made a program for a first request, and has yet to save it.
    Creating,
    /// It has saved one, and has yet to tell the anchor.
    Created,
}

impl StopPoint {
    /// Stops this process until it is sent `SIGCONT`, if a test has asked for that.
    #[inline]
    #[cfg_attr(not(feature = "stop-points"), expect(unused_variables))]
    pub fn reach(self, detail: &str) {
        #[cfg(feature = "stop-points")]
        if let Some(folder) = std::env::var_os("DRIFTWOOD_TEST_STOP_POINTS") {
            use rustix::process::{Signal, getpid, kill_process};

            let asked = std::path::Path::new(&folder).join(format!("{}.{self:?}", getpid()));
            if std::fs::remove_file(&asked).is_ok() {
                std::fs::write(asked.with_added_extension("reached"), detail)
                    .expect("the test's folder can be written to");
                kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
            }
        }
    }
}
