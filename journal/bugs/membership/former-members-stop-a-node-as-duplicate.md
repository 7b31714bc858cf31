# Firms outside the committee could stop a node as a duplicate

**Found by** a model that read the transport.

**How it showed.** By reading: a node exits once more than f members refuse it as a duplicate. Former members and applicants that never joined the committee counted too, although f does not bound them.

**Fix.** Only members of the committee count.

**Test.** `refusals_from_outside_the_committee_do_not_stop_a_node`.
