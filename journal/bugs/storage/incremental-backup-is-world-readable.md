# An incremental backup's history had mode 0644

**Found by** a model that tested the operator's tools.

**How it showed.** Every other file of a backup has mode 0600. A copy of this one outside its directory was readable by every user.

**Cause.** It was created with the default mode.

**Fix.** It is created with mode 0600.

**Tests.** The scenario `operator/incremental_backup_has_public_mode`.
