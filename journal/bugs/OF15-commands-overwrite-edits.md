# OF15: commands overwrite edited files

Found by an independent tester (a model).

**Symptom.** `order --output current/trunks.csv` replaced edited prices, sizes and terms, and ordered for the old tariff. `generate`
replaced an existing network.

**Cause.** Both wrote without reading what was there.

**Fix.** `order` changes only `committed_mbps` of an existing `trunks.csv`, and refuses one that differs from the first scenario. Ordering
for the output's tariff was rejected: it is wrong if the first scenario is the edited one. `generate` requires `--force` to replace a
differing file, and no other `--output` may be a scenario's file. `export`, `init` and `restore` already refuse an occupied directory;
`run`, `load`, `search` and `cluster` replace only their own earlier output.

**Cost.** A script that generates different scenarios into one directory needs `--force`.

**Test.** `tests/cli/test_edited_files.py`
