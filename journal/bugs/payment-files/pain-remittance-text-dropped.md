# The text of an element inside a pain.001 remittance was dropped

**Found by** a model that read the code, and one that tested the clients.

**How it showed.** `<Ustrd>Invoice <b>88</b></Ustrd>` gave the reference `Invoice`. An id, invoice, debtor or control sum that was wholly inside an element counted as absent.

**Cause.** [The earlier check](pain-element-inside-value.md) covered neither repeated elements nor a value without text of its own.

**Fix.** Every value is read by one function, which refuses a child element. No pain.001 schema allows one.

`DbtrAcct/Ccy` was suspected too, and stays ignored: it describes the account. The currency of the amount is the `Ccy` of `InstdAmt`, which is required and checked.

**Cost.** Such a file, which was paid before, is refused.

**Tests.** `element_inside_a_remittance_text_or_around_a_value_is_an_error` and `known/wrapped_pain_value_is_ignored`.
