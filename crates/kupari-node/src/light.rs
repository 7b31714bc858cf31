//! The connections of a light node, and the listener and the archive by which a member serves such nodes.

mod archive_worker;
mod budget;
mod connection;
mod gateway_link;
mod listener;
mod view_poller;

pub(crate) use archive_worker::ArchiveWorker;
pub(crate) use gateway_link::GatewayLink;
pub(crate) use listener::{GatewayListener, MAX_CONNECTION_COUNT};
pub(crate) use view_poller::poll_views;
