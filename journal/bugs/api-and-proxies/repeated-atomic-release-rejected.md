# After a loss of all disks, a repeated atomic release got 409

**Found by** a model that checked a record of clients' requests.

**How it showed.** An atomic hold was released with its total, and paid. After a recovery, the same call got `atomic_mismatch` and "nothing was changed".

**Cause.** A recovered payment has no atomic fields, so its own amount was compared with the total.

**Fix.** A finished payment without those fields is not compared, because no action can change it.

**Tests.** The scenario `controls/repeated_atomic_release_is_rejected_after_disk_loss`.
