# A revocation is a version, not a list

**Problem.** `token rotate --overlap-s 0` ended no open request (U22). A node must tell a revoked credential from one whose overlap has
ended, because streams of the second continue. Both leave the epoch's list, and a node can miss any number of epochs.

| option | result |
| --- | --- |
| End a stream when its credential leaves the list | Not built: a routine rotation would end every stream at the end of its overlap. |
| A flag on the ended credentials that epochs keep | Not built: only eight are kept, and HLS sessions and publishers last for days. |
| Verify each open request's token again | Not built: nodes would store tokens, and a signature takes over 0.1 ms for each viewer. |
| **The version of the latest rotation without overlap, copied by each later rotation** | Chosen. It has a fixed size, and is merged, signed and stored with the credentials. |

A request keeps 17 bytes: the kind, the version and a digest of its credential. The digest exempts the value that the revocation made current.
Without it, the two steps of `token rotate` would end streams that began between them with the new token.

A revocation also covers credentials whose overlap ended earlier. Otherwise nothing could end their streams.
