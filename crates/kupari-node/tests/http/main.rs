//! The HTTP API in front of a scripted core, for states that a real cluster is rarely in.

#[cfg(target_os = "linux")]
mod abandonment;
mod failover;
mod fixture;
mod limits;
mod operations;
mod shutdown;
