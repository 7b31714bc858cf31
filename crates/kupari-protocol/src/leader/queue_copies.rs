//! Connects the copies of a sole writer's writes to the clients' answers and to the queue.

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
        let Self { step, feed, clients, payments, .. } = self;
        let (state, required) = (committed.state, clients.held_answers.required_position);
        feed.queue_copier.advance(step, state, &state.access, replica.is_sole_writer(), required);
        if feed.queue_fetcher.is_none() {
            feed.queue_fetcher = QueueFetcher::start_if_due(step, replica.uses_register());
        }
        if let Some(fetcher) = &mut feed.queue_fetcher {
            fetcher.requeue_next_copy(step, |step, copy| {
                clients.requeue_copy(step, &mut payments.batch_builder, committed, copy)
            })?;
        }
        feed.queue_fetcher.take_if(|fetcher| fetcher.advance(step));
        Ok(())
    }
}
