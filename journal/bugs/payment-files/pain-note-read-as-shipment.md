# A long note made a pain.001 file invalid

**Found by** a model that tested the clients.

**How it showed.** An `AddtlRmtInf` that began with `shipment ` exceeded the limit of a shipment id.

**Cause.** Only its first word was tested.

**Fix.** A text that is too long for an id goes into the memo.

**Cost.** None.

**Tests.** The remittance cases in `pain_file/tests.rs`.
