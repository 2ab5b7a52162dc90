# G13: undrain of empty site

- **Found by** an independent tester (a model).
- **Symptom.** `undrain site:` exited with 2 after `apply` had removed the site's nodes, so the drain stayed in force. `status` did not show it.
- **Cause.** `drains.parse_target` required an edge in the site, and `status` listed only drained nodes.
- **Fix.** A site without nodes is a valid target, and `status` has `drained_sites`.
- **Cost.** None.
- **Test.** `test_site_without_nodes_can_be_undrained` in tests/end_to_end/test_replaced_machines.py.
