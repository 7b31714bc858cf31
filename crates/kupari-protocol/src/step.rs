//! What every role of the leader uses in a step: the time, the peers, and the gate to the log.

pub(crate) mod cipher;
mod context;
pub(crate) mod gate;
pub(crate) mod interval_clock;
pub(crate) mod invalid;
pub(crate) mod ledger_clock;
pub(crate) mod message;
pub(crate) mod peers;
mod stage_times;

pub(crate) use context::{Step, StepOptions};
