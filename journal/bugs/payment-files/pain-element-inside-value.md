# An element inside a pain.001 value was dropped

**Found by** a model that tested the clients.

**How it showed.** The amount `1<x/>2` was paid as 12.00.

**Cause.** A value was the concatenation of an element's text nodes, so that a comment could split it. Child elements were skipped in the same way.

**Fix.** An amount, party, id or date with both text and elements is an error. No pain.001 schema allows it.

**Cost.** None known.

**Test.** `element_inside_a_value_is_an_error`.
