# Invoice lists at members other than the successors were lost

**Found by** a model that tested [the earlier fix](invoice-list-lost-before-its-segment.md).

**How it showed.** A payer's three successors were down while it paid, and it then lost its disks. All 20,000 ids returned, about half of them without `listed_invoices`, so a later run could pay those invoices again without a warning.

**Cause.** Any member may store the lists, but the recovery waited only for the successors. Those answered with an empty page, and the payee's receipts were recorded before the other members' pages had arrived.

**Fix.** The recovery also waits for every connected member that has not sent its last page of lists. All share the existing timeout, which no page or new connection extends.

**Cost.** Any connected member that is silent can now delay the return of ids by up to 15 s, as only a successor could before. A list is still lost if none of its holders returns it in that time, or is connected before the others have answered.

**Tests.** `invoice_list_survives_a_disk_loss_if_only_slow_members_beyond_the_successors_have_it`, `silent_member_is_awaited_for_invoice_lists_only_while_connected_and_until_the_timeout`.
