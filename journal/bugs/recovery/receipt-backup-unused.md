# A payer lost ids that its successors held

**Found by** two models that tested the core and the operator's tools.

**How it showed.** A payer lost its disks after paying an offline payee. It reported `payment.unrecovered_range`, and the payee never got the texts, although three members had the receipts.

| Cause | Fix | Test |
|---|---|---|
| The payee's answer ended the recovery, and later backups were discarded. | A gap, a receipt without ids and the end of the recovery wait for the successors. | `core/payee_answer_discards_backup` |
| Only the receipt that directly followed the recovered total was used, so one evicted receipt hid all later ones. | The recovery skips a gap that neither the payee nor a backup can fill. | `core/full_backup_loses_all_ids` |
| A pending receipt needed the head of its own batch, and a merge keeps only the last. | The backed-up headers link it to that head. Version 9 adds the headers between. | `core/pipelined_batches_backup_loses_ids`, `payer_completes_backed_up_receipts_with_the_certificate_of_a_descendant` |
| The history entries of one large batch counted as one. | Each has its own key. | `core/large_batch_backup_loses_ids` |
| The recovery stopped at an item whose key the member no longer had. | It skips the item. | `operator/old_key_hides_backed_up_ids` |

The payer also asks every member now, because admissions change who its successors are.

**Cost.** If ids are really lost, a silent successor delays the report by up to 60 s. Three silent ones delay it until one answers or an operator reconciles.
The simulator's checker now lets a member sign a certified header again that is on none of its disks, if it has signed that header before.
