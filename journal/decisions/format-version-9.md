# Format version 9

**Problem.** Work that was finished before 8f61887e was released had changed snapshots, the history, the ledger's state and answers, receipts, messages and the frame header, all within version 8. That release promises an upgrade of one node at a time, which can be taken back.

**Options.** Making the two programs refuse each other needs only a migration, but stops payments while between 101 and 199 of 300 firms have upgraded. It was not needed: the [mechanism](rolling-upgrades.md) for a rolling upgrade existed, and had only never been used.

| Change | Before the activation | After it |
|---|---|---|
| Fields of the view, the contract's state and a snapshot | Default, and not encoded | Follow the old fields. The encoded version says whether they are there. |
| Sealed rows in the ledger's update | Absent | Appended, unless there are none |
| Packed batches in a cut reply | Absent | A third value of an option's tag. A suffix was tried first, but then a truncated message decodes. |
| A resignation's last turn, an acknowledgement's delay | The old message and frame | A new tag each |
| New records, history entries, messages and transactions | Not written | Written |
| Ancestor digests, which existing records append | Not kept | Kept from the record that observes the activation, so every replay agrees |
| A receipt's ancestry | Absent, so the old program verifies the receipt | Present if it is proven |

A view with an earlier active version now counts as reverting one with a later version. Otherwise a restore of the ledger could take a member's state back to version 8, and its nodes would drop the new fields at different snapshots.

**The check.** A patched copy of this source had stood in for the other release, and could not show a disagreement with it. CI now builds 8f61887e from an archive, and runs it beside this source.
A real run sees only the paths that it takes. So builds with debug assertions also panic on any tag that version 8 lacks, and the simulator runs its faults in that version.

**Cost.** Until the activation, a network has the bugs and the speed of version 8 wherever a fix needs a format: no requested handover, no rows for unmatched remittances, no packed catch-up, and no relief for busy machines.
