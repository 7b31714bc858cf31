# Review of the tests that changed with format version 9

A model that wrote none of the changes read every change to an existing test from `7b79d6a8` to `ff708907`, and compared each imported
scenario with its finder's original. The verdicts come from reading. Nothing was built or run, so the proposed edits are untested.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| Scenario `contract/one_member_vetoes_an_admission` | Unchanged, but its network now starts in version 9. | **Tests nothing.** It posts an `Owner` transaction with node keys, which gets `WrongForm` before any key is compared, and it only prints that answer. The rule test copies a signing key, so no test copies only the applicant's endorsement key. Edit: add a rule test on `with_owner_key_in(8)` that copies `endorsement_key` and `proof_of_possession` of an open application, and expects "new node key". Then delete the scenario, or require that its answer is not `WrongForm`. |
| Scenario `contract/invalid_node_key_aborts_honest_nodes`, both cases | The same, and it cuts the printed key to 64 digits. | **Tests little.** Its own transaction gets `WrongForm`, and that of `member submit` has the proof of another key. It passes without the check of the curve point, which a rule test covers in version 8. Edit: delete it in favor of that test and `invalid_key_in_the_roster_aborts_nodes`, and add the first case (withheld texts) to the latter. |
| Simulator, `check_key_use` | A member may sign again a header that is on no disk, if it has signed it before and its index is at most the certified one. | **Wider than its comment.** It also excuses an abandoned header that was never certified, and a member that never lost a disk. Conflicting signatures are still found. Edit: replace the comparison of indexes by `self.checker.chains.is_certified(earlier)`, and add `&& !self.checker.is_intact(member)`. |
| Scenario `peers/unverified_remittances_fill_history` | 5 rounds instead of up to 30, with the same limit of 50 MB. | **Weaker.** It sends 65 MB instead of up to 390 MB. It passes if two rounds miss their timing or 10 MB leak per round, and never reaches the allowance of 128 MiB. Edit: `ROUND_COUNT = 30`. |
| `step::peers::list_for_other_accounts_is_excused_only_until_a_roster_can_have_arrived` | Deleted. `message_that_another_roster_explains_bans_nobody` replaces it. | **Weaker.** The ban after 10 s was removed on purpose, and the absence of a ban is tested more widely. But that ban bounded the cost of such messages, and the replacement asserts no bound. Edit: add a `CutRequest` with one index too many, and the replacement's messages, to `flood_of_any_type_costs_bounded_work_and_displaces_no_honest_member`. |
| Contract, `first_of_two_applications_with_one_name_is_admitted_once` | Replaced by `name_and_keys_are_confirmed_and_admitted_once`, in which the second confirmation fails. | **Weaker.** No test reaches the filter in `admit_member`, which a ledger of version 8 with two such open applications needs. Edit: insert the second application into a view, load it with `Contract::from_view`, vote for both at once, and assert five firms. |
| Contract, the six older tests in `node_keys.rs` that use `with_owner_key` | They run in version 9 instead of 8. | **Weaker.** They no longer cover the form that every network uses until its activation. Edit: loop over `with_owner_key_in(8)` and `with_owner_key_in(9)`, and pass that version to `sign_action`. |
| `schemathesis.toml` | `approve_payment` and `release_payment` may answer 400. | **Weaker.** It excuses every 400, not only that for a total above 2^64 - 1. Edit: replace the expected statuses by `parameters = { "query.atomic_total_minor" = "1" }`. |
| Scenario `record/saved_payment_gets_check_outdated --rollback` | It stops at the first 503 about forgotten payments. | **Weaker.** That 503 is correct, but the original would have found a 409 in the following 30 s. Edit: repeat for 30 s, return every response, and require that one is that 503 or a success. |
| Scenario `peers/one_view_aborts_any_leader` | 6 rounds instead of 40. | **Slightly weaker.** One message suffices for the known abort, but a cumulative effect is missed. Edit: `ROUND_COUNT = 40`. |

## As strict

| Test | Change | Verdict |
|---|---|---|
| Simulator, `host.rs` | The signature in a sent `SignedFailedIds` is not checked as a header's. | As strict. It exempts only that signature. Nothing checks that the signed log is committed. |
| Simulator, clients and helpers | An approval names its whole atomic request. Transactions have the active version's form. An applicant has two addresses. | As strict. A cluster test covers the refusal of a partial approval. |
| Simulator, default version | Networks start in version 9. | As strict. The scenarios ran with these formats before, and 24 new seeds and the upgrade scenarios start in version 8. |
| `unbonded_keys_do_not_deceive_a_member_that_returns_several_handovers_late` | The vote on f follows the requests to leave. | As strict. The old order relied on a bug. The attack and the assertions are unchanged. |
| Golden wire files | A missing file fails, and an update replaces none. `CutReply` and `Resign` changed. | Stricter. Both files have the released bytes again, and the new forms have their own files. |
| Contract, both tests of expired proofs | The mempool refuses the proof instead of calling it redundant. | As strict. The boundaries are unchanged. |
| Contract, `redemption_needs_the_owner...` and `member_requests_three_handovers...` | The expiry is 40 instead of 50, the genesis has version 9, and both have more cases. | Stricter. |
| `light_payee_gets_its_receipt_in_the_first_page_from_a_small_entry` | Deleted. | Justified. The index and the small entries that it tested were removed. |
| Aggregator, endorser, relay, preverifier, recovery, ranking, record and transport tests | New types and signatures, both forms of a resignation, and wire versions 8 to 9. | As strict. `WellFormedBundle::new` makes the checks that were asserted. |
| `labelled_pairs_match_in_both_orders` | Some pairs match by `Invoice`, and some now match within a file. | As strict. No pair lost a match. |
| Payment files | Three dates with two-digit years are ambiguous or need a profile. A profile needs one more answer. A suspect row fails a case. | As strict. None of those rows is paid at once. |
| Cluster and console tests | The column `payer`, the button "Reserve", and a wait for the activation in the new version 8 case. | As strict. |
| Scenario `operators/rolling_upgrade` | The released program replaces a patched one. It reads `format-version` and the logs instead of markers. | Stricter before the activation. Afterwards it checks the declared version, not that each node writes and sends a new form. |
| Scenario `membership/receipt_from_before_activation_never_verifies` | One receipt per version, each signed by the leaver, replaces 12 with any signers. | Stricter. It also requires a refusal without the ancestor path. |
| Scenario `operator/atomic_approval_differs_during_upgrade` | It replaces the finder's script. | Stricter. It covers both combinations of releases. |
| Scenario `operator/ledger_ready_while_mirror_lacks_files` | The set-up's timeout is 400 s instead of 100 s. | As strict. The workload and the checks are unchanged. |
| Scenario `seals/restarts_hide_double_spend` | Two more cases, one of them open. | Stricter. |
| Other imported scenarios | Imports, longer owner keys, and one field fewer in a hand-encoded request. | As strict. Every variant is a case. |
| `run_scenarios.py`, `check-scenarios.sh`, `check-guards.sh` | An exception or a timeout is not repeated. One guard's pattern follows the code. | Stricter, and as strict. |

## Unchanged, but lenient

- `membership/owner_request_never_expires` holds as soon as `member sign` refuses or prints the expiry. Only a rule test covers the ledger's bound.
- `review/upgraded_member_cannot_catch_up` holds if the upgraded node exits with a message about versions. Delete that branch.
- `controls/revocation_misses_other_nodes` and `user/incremental_backup_succeeds_on_corrupt_chain` hold if their command fails for any reason.
