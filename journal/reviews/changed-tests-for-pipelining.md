# Review of the tests that changed with pipelining

A model that wrote none of the changes read the diffs of the fault tests, scenarios and guards from `bcf80810` to `8310841b`.
The verdicts come from reading, unless they name a run. Newly added test files were not reviewed, and no guard was run.

## Relaxed checks of the simulator

| Relaxation | Verdict |
|---|---|
| After a rollback, an id goes from `possible_duplicate` to `saved`. | Allowed. The refusal says that the id may have been paid, and the feed's check already accepted both events. The manual did not state the transition, and now does. `DuplicatePayment` still catches a second payment. The check cannot tell a recovered original from a refused retry that is paid later as the only payment. |
| After a rollback, an id goes from `saved` to `possible_duplicate`, with another remittance. | Too wide, and narrowed. Only a feed event can be older than an earlier response, but the exception also applied to responses. |
| A rolled-back payer's client has booked less than it paid to a Byzantine payee. | Allowed. A payee need not answer, and `unreported_minor` must cover the difference. The bound is per payee, not for their sum. Incoming totals and honest payees are still exact. |
| An atomic group stays queued while a Byzantine payee withholds the ids for one row. | Allowed. That row waits on `recovery`, and paying the others would break atomicity. The manual now says so. |

## Signatures

**The 64-bit coefficients stay.** The batch check multiplies by the cofactor, as the single check of `ed25519_zebra` does (ZIP 215).
So a valid signature passes both, always. An invalid one leaves a nonzero residue in the group of prime order. For any other coefficients, at
most one of its 2^63 coefficients cancels that residue. They come from a CSPRNG after the items are fixed, so an attacker cannot search offline,
and each attempt costs a verification by the victim. A million attempts per second for a century succeed with a probability of 3 * 10^-4, and
a member verifies far fewer. The pairing checks already had the same bound. Coefficients that are derived from the items would need 128 bits.

**The subtraction of absent keys is right.** `MemberSet::iter` ascends, so the check of its last element rejects every unknown signer. An empty set is rejected.
blst's `sub_aggregate` handles equal points, and its `aggregate` rejects a key at infinity. The new test
`aggregate_is_valid_only_for_the_exact_set_of_its_signers` checks each signer set of four accounts against each claimed set.

## Other changed tests

| Change | Verdict |
|---|---|
| `known/certified_round_prevents_isolation`, `unchecked_batch_is_not_passed_to_the_busy_aggregator`, and the guards `checked-forwarding` and `launch-deadline` are removed. | Isolated rounds and forwarding are gone. The removed scenario's attack was not replayed against reduced bundles on real processes. |
| Two tests of censoring aggregators count stalls instead of submissions. | Their counts and workloads are unchanged. |
| `late_payers_converge_on_the_aggregator_that_serves_the_others` skips 2 s before it measures. | **Weaker.** Late payers may now use backup slots for that long. It concerns load, not safety. |
| `kupari fault-test` waits until the other members' feeds are complete before it wipes a member. | **Weaker.** It avoids a loss of ids, which stays a known issue with its own test. |
| `discard_deposit_block` restarts the late member only after the others follow the restored chain. | **Weaker.** It avoids the documented spread of a discarded block through relays. The known issue named only dishonest relays, and now names both. |
| `restore/truncated_log_allows_double_spend` fills its log with queued payments. | Only the set-up changed, and it now requires an empty history. |
| Several tests of lost ids disable the backup of receipts, or use format 2. | Needed to reach the state that they test. Their assertions are unchanged. |
| Two set-ups wait for a late batch or for an acceptance instead of a fixed time. | Their assertions are unchanged. |
| The feed's checks of dishonest payers, `absent_payee_loses_ids`, the duplicate rows, and violations during healing | Stricter. |

## Rows of the fault model

Two rows return to the known issues, because a design removes each at a cost.

- **An unfilled trio reports a false rollback after a restart.** It was on both pages. A record of each exclusion outside the member,
  as a pair has, tells the two runs apart. Its cost is that a trio needs a quorum of members in order to continue beside a hung disk.
- **A payer loses ids before it notices that a link is down.** An acknowledgement from the payee or a backup removes that. It could overlap the
  round of certification. The overflow of the backup stays in the fault model, and has no expected-failure test of its own.

The other moved rows stay: the decoding proxy, rewritten ids, a file lost on both ledger machines, and two limits of the old formats.

## Faults that had no row

Five now have a row and an expected-failure test: a revoked token that reads, the daily usage after a rollback, checks that ignore token limits,
a stopped sibling's requeue, and the ids beyond a payee's locked prefix.

The last was only suspected, and the simulator confirms it. A payee is owed the second, fourth and fifth of eight batches:

| Setting | Batches that it locks before its crash, and whether all ids return |
|---|---|
| Default retention, with or without the backup of receipts | 1 or 3: no. 4 or 5: yes. |
| The same, without the condition `key.1 <= next_index` in `store_proofs` | 1, 3, 4 or 5: yes. |
| `recent_bytes = 0` and no backup, with or without that condition | 1 to 4: no. 5: yes. |

So dropping the condition fixes this test, but not the case in which no member retains the batch. It was not adopted in a review, because `store_proofs` never replaces
a stored proof. One from a voided window might then block the real one at its index, which was not tested.
