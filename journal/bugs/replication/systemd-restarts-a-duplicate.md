# systemd restarted a node that had exited as a duplicate

**Found by** a model that read the packaged unit.

**How it showed.** By reading: with `Restart=always`, a copied machine tried again every few seconds. It would have been admitted at the original's next restart, and the original refused.

**Cause.** A duplicate exited with status 1, like a node whose volume is missing, which must be restarted.

**Fix.** It exits with status 78, which the unit lists in `RestartPreventExitStatus`.

**Cost.** The refused process stays down until an operator starts it, also if the other one fails later. A reboot starts it again.

**Test.** `copy_of_a_node_is_refused_and_named` compares the process's status with the unit. No test runs systemd itself.
