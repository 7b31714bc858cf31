# A restored member made an interrupted seal last the closing window

**Found by** a model that tested the operator's tools.

**How it showed.** The ledger and one member were restored while another member closed. All members ran, but the seal did not end.

**Cause.** An interrupted seal needs every member's report. An abstainer sent none, and its abstention cannot end while the chain is sealed.

**Fix.** An abstainer reports once its view shows a quorum of reports for that generation, and the ledger has its head and locks. The first quorum
still has no honest abstainer, so it includes an endorser of every certified header. The other reports only say that the member holds nothing that
the ledger lacks, which an abstainer knows too.

**Cost.** None in formats. A payment that only a lost seal had saved, and that only the abstainer's lost disks held, is omitted at once instead of after the window.

**Tests.** `abstainer_reports_only_after_a_quorum`, and the scenarios `restore_with_abstainer_blocks_seal` and `repeated_restore_stops_payer --abstainer`.
