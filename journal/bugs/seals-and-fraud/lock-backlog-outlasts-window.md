# At 1,000 members, a lone survivor's locks could outlast the closing window

**Found by** a model that tested seals, as a lead. A test of the checkpoint lane confirmed it, with stated sizes instead of real transactions.

**How it showed.** While 333 members submitted the largest checkpoints, an honest member got one large lock submission into 336 blocks. That is 60 per closing window,
but the same 333 can close with a full window of locks each. A seal that times out without its lock omits a payment with a hidden certificate.

It takes nearly all honest endorsers to be away. With 334 of them running, each of their 60 turns picks a given seal with a probability of at least 1/666, so about 30
submissions reach it. That figure is arithmetic. With 300 members, a lone one has 2,016 turns for 99 seals.

**Cause.** A turn was one transaction, whether a checkpoint of 11 MB or locks of 0.8 MB.

**Fix.** A turn that starts with locks keeps its rank for as many submissions as equal the largest checkpoint. That is one up to 350 members, and 13 at 1,000.
Under five kinds of spam, the member now gets 26 to 130 submissions into 700 blocks, so at least 748 per window.

Collecting a turn's locks in the queue lost on paper: the queue has 47 entries at that size, and spammers decide how long one waits in it.

**Cost.** Above 350 members, spammers can use such turns too. If they leave just too little room in each block, we calculate about 400 blocks instead of 334 for a
checkpoint of 4 MB, and about 2,200 for the largest possible one.

**What remains.** Spam delays a checkpoint among 1,000 members beyond the default challenge window of 120 blocks. Valid spam can be as large as an honest checkpoint,
and a block has room for three of 4 MB at best, so no order of turns helps much. Nothing is lost: a late head is accepted, and proofs have their own lane. A longer window would only delay every balance.

**Tests.** `mempool/checkpoint_lane/tests.rs`. The lone member's test failed without the fix, and the one for the challenge window is an expected failure.
