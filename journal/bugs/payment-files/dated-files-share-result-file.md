# Two payment files shared a result file

**Found by** a model that tested the clients.

**How it showed.** The run of `pay.2027-01-08` replaced the results of `pay.2027-01-07`.

**Cause.** The default name replaced any extension.

**Fix.** Only `csv`, `tsv`, `txt` and `xml` are replaced. The check after a rollback falls back to the old name.

**Cost.** The results of a file with another extension have a new name.

**Tests.** `known/dated_files_share_result_file`.
