# The repeat of an executed deposit gets 202 forever with a short wait

**Found by** a model that checked the API's answers.

**Symptom.** A client that polled `POST /v1/deposits?wait=0s` never got 201, although the feed had the deposit.

**Cause.** Each repeat is a new transaction, whose outcome comes only with the next block.

**Fix.** When `wait` ends first, the node looks the id up among the member's transfers with that amount on the ledger.

**Cost.** One more request to the ledger for each 202.

**Tests.** `record/repro_executed_deposit_stays_unconfirmed.py`.
