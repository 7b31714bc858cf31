# A ledger that restarted within each block interval produced no block

**Found by** a model that reviewed the fix for [shortened windows](../ledger/ledger-restarts-shorten-windows.md).

**How it showed.** With an interval of 14 s, four runs of 10 s added no block.

**Cause.** Since that fix, every start waited a whole interval.

**Fix.** The first start with a block stores the machine's uptime in `block-age`, under a checksum of the boot id and the block's digest. A later start with that block subtracts the time since then, and
waits at least 5 s (or a shorter interval), in which nodes can prove a rollback. The block is older than that record, so no window gets shorter, and no wall clock is read. Without a valid record, the ledger waits a whole interval.

**Cost.** One file of 24 bytes, written without a sync at most once per start.

**What remains.** There is no block while every run is shorter than 5 s, as before that fix, or while the machine reboots within each interval. Only a wall clock could tell a block's age after a reboot.

**Tests.** The scenario `known/ledger_restarts_stop_blocks`.
