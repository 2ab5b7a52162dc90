# B10: start with silent frontends

- **Found by** an independent tester (a model).
- **Symptom.** A restarted edge needed 5.1 s to serve if only the frontend of its own site worked (ORDER-9). One run.
- **Cause.** Both connection attempts wait for their 5 s timeout, and tunnel requests exclude the node's own site.
- **Open**, without a test. In one trial, a node without an epoch that excluded no site served after 0.6 to 1.1 s.
