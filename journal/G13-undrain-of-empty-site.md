# G13: undrain of empty site

- **Found by** an independent tester (a model).
- **Symptom.** `undrain site:` exited with 2 after `apply` had removed the site's nodes, so the drain stayed in force (OPS-4).
- **Cause.** `drains.parse_target` requires an edge in the site.
- **Open**, without a test. No fix was attempted.
