//! Every payer's chain as this member knows it: the cut, the locks and the ledger's view.

pub(crate) mod apply;
pub(crate) mod conflicts;
pub(crate) mod evidence;
pub(crate) mod fetch_queue;
pub(crate) mod ledger_cut;
pub(crate) mod message;
pub(crate) mod recent;
pub(crate) mod record;
pub(crate) mod rules;
pub(crate) mod seals;
pub(crate) mod state;
pub(crate) mod view_age;
