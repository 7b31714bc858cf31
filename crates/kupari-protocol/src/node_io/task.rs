//! Computations that run outside the node's steps.
//!
//! A task reads only what it owns, so its result is the same on any thread and after any delay.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use kupari_replication::Position;

use crate::chain::verified::{Verdict, Verification};
use crate::feed::page_check::{CheckedPage, PageCheck};
use crate::history::HistoryPosition;
use crate::state::MemberState;

/// The computation of an [`Effect::RunTask`](crate::Effect::RunTask).
#[derive(Clone)]
pub struct Task(pub(crate) TaskInput);

/// The result of a [`Task`].
#[derive(Clone)]
pub struct TaskResult(pub(crate) TaskOutput);

#[derive(Clone)]
pub(crate) enum TaskInput {
    Verify(Verification),
    CheckPage(PageCheck),
    EncodeSnapshot { position: Position, state: Arc<MemberState>, history_end: HistoryPosition },
}

#[derive(Clone)]
pub(crate) enum TaskOutput {
    Verdict(Verdict),
    CheckedPage(CheckedPage),
    Snapshot { position: Position, state: Bytes },
}

impl Task {
    /// Returns whether payments wait for this task. A node has at most one such task per term at a time.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, TaskInput::Verify(_))
    }

    /// Computes the result.
    pub fn run(self) -> TaskResult {
        TaskResult(match self.0 {
            TaskInput::Verify(verification) => TaskOutput::Verdict(verification.run()),
            TaskInput::CheckPage(check) => TaskOutput::CheckedPage(check.run()),
            TaskInput::EncodeSnapshot { position, state, history_end } => {
                TaskOutput::Snapshot { position, state: state.encode_snapshot(history_end).into() }
            }
        })
    }
}

impl From<TaskInput> for crate::Effect {
    fn from(input: TaskInput) -> Self {
        Self::RunTask(Task(input))
    }
}

impl fmt::Debug for Task {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Task").field("is_urgent", &self.is_urgent()).finish_non_exhaustive()
    }
}

impl fmt::Debug for TaskResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TaskResult").finish_non_exhaustive()
    }
}
