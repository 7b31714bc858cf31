//! Checks each new batch against the true time, which no node knows.

use crate::host::HostId;
use crate::report::{Outcome, require};
use crate::simulation::{START_UNIX_MS, Simulation};

impl Simulation {
    /// Checks the payments that `host` has batched in its latest step. Only a payment's first batch
    /// counts, because one that a seal has omitted stays pending.
    pub fn check_batch_times(&mut self, host: HostId) -> Outcome {
        let (member, process) = (self.hosts[host].member, self.hosts[host].process.as_ref());
        let node = &process.expect("it has just run").node;
        for (header, requests) in node.iter_pending_batches() {
            let payments = requests.map(|request| (request.payee, request.amount));
            self.checker.chains.observe_details(header, payments);
        }
        if !self.checker.is_honest(member) {
            return Ok(());
        }
        let true_ms = START_UNIX_MS + self.queue.now_ms();
        let tolerance_ms = self.config.get_clock_tolerance_ms();
        for request in node.iter_pending_batches().flat_map(|(_, requests)| requests) {
            let (due_ms, expiry_ms) =
                (request.options.process_after_ms, request.options.expires_at_ms);
            if due_ms.or(expiry_ms).is_some()
                && self.checker.timed_payments.insert((member, request.payee, request.amount))
            {
                self.report.increment("batched payment with a time");
                require!(
                    due_ms.is_none_or(|due_ms| due_ms <= true_ms + tolerance_ms)
                        && expiry_ms.is_none_or(|expiry_ms| true_ms - tolerance_ms < expiry_ms),
                    PaymentTime,
                    "member {member} batched {request:?} at the Unix time {true_ms}"
                );
            }
        }
        Ok(())
    }
}
