# Output files were deleted by other runs, or replaced pipes, links and logs

**Found by** a model that tested the product's surroundings, and a model that tested the clients.

**How it showed.** Concurrent runs in one directory lost 7 of 3,000 result files. `statement --output-file` replaced a pipe or a link. `--result-file
/dev/stdout >> log` replaced the log.

**Cause.** A staged file was locked only after its creation, and the cleanup released its lock before the removal. Each command had its own way to
open an output.

**Fix.** The cleanup holds the lock while it removes, and the creator starts again if its path is gone once it has the lock. Both commands use
`OutputFile`.

**Cost.** A statement that replaces a file now keeps that file's mode, as a result file does.

**Tests.** The scenarios `outside/concurrent_runs_lose_result_file`, `outside/statement_replaces_named_pipe` and `known/result_file_replaces_stdout`.
