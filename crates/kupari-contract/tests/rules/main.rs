//! The ledger's rules, through the interface that the ledger process uses.

mod accounts;
mod admissions;
mod checkpoints;
mod closing;
mod dishonest_member;
mod fixture;
mod fraud;
mod frozen_seals;
mod generated;
mod handovers;
mod inclusion;
mod light;
mod node_keys;
mod owners;
mod properties;
mod restore;
mod seals;
mod settlements;
mod upgrades;
mod uploads;
mod wallets;
