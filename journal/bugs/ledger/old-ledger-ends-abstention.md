# A ledger that had lost blocks ended an abstention

**Found by** a model that tested restores.

**Symptom.** A restored member asked for the height while the ledger ran from an old copy. Every head already named a later block, so the abstention ended at once, and the member
endorsed a second payment of one deposit.

**Cause.** A nonce showed that the answer was new, but nothing showed that the ledger was.

**Fix.** The member also asks the other members for the latest block that they have observed. It accepts the ledger's height only if that is at least the answers of q of them, its own
block, and every block that a head names. Otherwise it asks the ledger again. Those q members include an honest endorser of each certified header. A member that may have forgotten
its own latest block does not answer. A false high answer only fails to count.

Signing the block's id into the answer was rejected: an old copy's last block is also a block of the true chain, and a member with an older backup follows the copy.

**Cost.** Two small messages per member and rollback. The abstention needs answers from q other members, as many as the certificates that end it. With four
members, one that withholds its answer prolongs it. The loss of a block that none of those q members had seen goes unnoticed.

**Tests.** `ledger_height_counts_only_if_a_quorum_of_others_observed_no_later_block`, and the scenario `old_ledger_ends_abstention`.
