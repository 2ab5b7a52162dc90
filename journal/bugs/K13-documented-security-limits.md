# K13, K14, K15: documented security limits

- **Found by** the project's own reviews.
- **Symptom.** A member's certificate cannot be revoked (K13). A signed token opens any number of subscriptions (K14). The TLS record layer has no
  external audit (K15).
- **Not changed.** docs/security.md states all three, no promise says otherwise, and no tester has shown that one lets a non-member in.
