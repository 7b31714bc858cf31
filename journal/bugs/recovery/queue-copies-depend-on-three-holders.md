# A sole writer's queue depended on three members

**Found by** a model that tested the copies of a sole writer's queue, and by reading.

| How it showed | Fix | Test |
|---|---|---|
| Three of 13 members were down at the disk loss. An accepted id took other fields, and the first payment was dropped. | A copy has f + 1 holders, up to 16. A new id gets 503 while all of them may be silent, and while a returned copy with that id and another payee, amount or text awaits its requeue. | `record/accepted_id_is_unknown_while_holders_are_down --other-fields`, `new_id_waits_exactly_while_all_holders_may_be_silent` |
| The holders left the network, or lost their disks in turn. | Everything is copied again in each epoch, and when the member is asked to name a later block, as it is after another member's rollback. | `queued_payment_survives_the_departure_of_its_holders`, `queued_payment_survives_if_its_holders_lose_their_disks_in_turn` |
| A new node key right after the disk loss lost the queue. | Payments return from a copy under the replaced key that f + 1 members have, and need an approval. | `queue_of_a_sole_writer_survives_its_disk_and_a_new_key` |
| A returned hold reserved funds that a later payment had spent. | It keeps its reservation only if the funds are left. | `returned_hold_keeps_its_reservation_only_if_the_funds_are_left` |

The first version also refused an unchanged repeat of a returned copy, which then waited as long as any id was forgotten. `history/record_under_overlapping_faults` left a closed pair with unfinished payments once, probably for that reason.
A repeat now passes, and a closed account waits for no copy (`id_of_a_copy_that_awaits_its_requeue_takes_only_an_unchanged_repeat`).

**Cost.** With 300 members, a sole writer sends 16 copies instead of three, and waits for the slowest holder. That was not measured at that size.
After a rollback, its new payments stop while 16 of the 32 members after it are silent, until one answers or an operator reconciles.

**What remains.** With more than 48 members, 16 holders are fewer than f + 1. With 300, f + 1 would send each queued payment 100 times: 10,000 scheduled payments would be about 150 MB,
and a firm that holds 20 payments a second would use up the quota that its receipts need within two days. `every_copy_has_an_honest_holder_among_49_members` is an expected failure.

Under a replaced key, fewer than f + 1 holders prove nothing, and no number proves a token or an approval, because the thief of a machine can store them before the freeze.
`queue_of_a_sole_writer_survives_its_disk_a_new_key_and_a_silent_holder` is an expected failure.
