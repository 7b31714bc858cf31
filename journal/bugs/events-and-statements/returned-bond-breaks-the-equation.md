# A returned bond broke a statement's equation

**Found by** models that tested membership and the operator's procedures.

**How it showed.** The statement in which a bond returned said `bond 500.00 - slashed 0.00 = 0.00`.

**Cause.** It had no figure for a return.

**Fix.** It has `returned_bond_minor`, and the equation names that where it is not 0.

**Tests.** `membership/returned_bond_breaks_statement_equation`, `returned_bond_is_in_the_equation_and_is_no_penalty`.
