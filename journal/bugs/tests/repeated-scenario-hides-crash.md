# CI repeated a scenario that had crashed or hung

**Found by** a model that read the project's records.

**How it showed.** By reading: a scenario without a verdict ran again with less load, and its first result was dropped. So a node that crashed or hung once could pass.

**Cause.** The runner did not tell a missed precondition from an exception or a timeout.

**Fix.** Only exit status 2 without a traceback runs again.

**Tests.** The examples in the docstring of `classify_result` in `scripts/run_scenarios.py`.
