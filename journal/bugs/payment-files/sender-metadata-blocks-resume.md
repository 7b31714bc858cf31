# A consignor in `metadata.sender` was taken for the payer

**Found by** a model that tested the [check of payer columns](payer-or-unit-column-ignored.md), which caused it.

**How it showed.** A file that an earlier version had partly paid was refused. After the advised renaming, its paid rows were `rejected`.

**Cause.** Metadata keys were checked like columns, but a key is part of the payment, so it cannot be renamed.

**Fix.** Keys that may name a third party, such as `sender` and `ordering_party`, are free text again. `paid_by` and `debit_account` are still checked.

**Cost.** Another payer in such a key does not stop the row, as in earlier versions.

**Tests.** `known/sender_metadata_blocks_resume` and the tests in `constraints.rs`.
