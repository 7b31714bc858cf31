# A deposit or credit id moved funds again in another Unicode form

**Found by** a model that tested the ledger.

**How it showed.** `--id märz` in NFC and then in NFD made two deposits.

**Cause.** The command hashed the bytes as typed.

**Fix.** It stores the digest of the NFC form. Normalizing alone would have repeated an NFD id of an earlier release, so the transaction also has the digests
of the typed and NFD forms, and any used one makes it a repeat.

**An earlier release's id in neither form.** The ledger has only its digest. The command now fetches the digests of the member's transfers of the same
amount, enumerates the equivalent spellings of its id, and submits the one that is in use. Putting every spelling into the transaction would have
limited an id to about ten umlauts; hashing locally allows 24. Beyond that the command refuses a new id, because it cannot exclude a repeat.

**Tests.** `transfer_is_a_repeat_if_any_spelling_of_its_id_is_used`, and the scenario `deposit_id_in_other_normal_form`.
It shows an id in neither form with `--upgrade`.
