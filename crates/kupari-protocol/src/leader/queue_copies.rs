//! Connects the copies of a sole writer's payments to the clients' answers and to the queue.

use std::io;

use kupari_replication::Replica;

use super::Leader;
use crate::feed::receipt_backup::QueueFetcher;
use crate::state::Committed;

impl Leader {
    pub(super) fn advance_queue_copies(
        &mut self,
        replica: &Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        let Self { step, feed, clients, .. } = self;
        let required_index = clients.held_answers.required_index;
        if feed.queue_copier.get_copied_index() < required_index {
            let configured_tokens = committed.state.access.configured_tokens.iter();
            feed.queue_copier.configured_tokens =
                configured_tokens.map(|(name, _)| name.clone()).collect();
        }
        feed.queue_copier.advance(step, committed.state, replica.is_sole_writer(), required_index);
        if feed.queue_fetcher.is_none() {
            feed.queue_fetcher = QueueFetcher::start_if_due(step, replica.uses_register());
        }
        if let Some(fetcher) = &mut feed.queue_fetcher {
            fetcher.requeue_next_copy(step, |step, copy| {
                clients.requeue_copy(step, committed, copy)
            })?;
        }
        feed.queue_fetcher.take_if(|fetcher| fetcher.advance(step));
        Ok(())
    }
}
