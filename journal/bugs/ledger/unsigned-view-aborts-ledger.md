# An unsigned view aborted the ledger or any leader

**Found by** a model that tested as a dishonest member.

**How it showed.** 479 bytes to the public route `/v1/view/confirm` aborted the ledger. The same view in an unrequested `CutReply` aborted every honest leader.

**Cause.** The decoder of `LightAccounts` took their count from the input, and added 65,536 to it in 32 bits. The mutation fuzzers start from samples, and no sample had a light account.

**Fix.** The decoder refuses a count above `MAX_LIGHT_ACCOUNT_COUNT`, and `set_account` does no arithmetic on it. A new fuzzer needs no samples: `testing/generator.rs` draws each field when
the decoder reads it. Its values go to the decoders, to honest nodes in the simulator, and signed to the mempool and the contract. It is not coverage-guided, and does not look into opaque byte lists.

**Cost.** None.

**Tests.** `peers/one_request_aborts_the_ledger`, `peers/one_view_aborts_any_leader`, `fuzz_generated_views`.
