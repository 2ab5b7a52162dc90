# Signed tokens and rotation

## Problem

All subscribers shared one token, and only a new cluster could revoke it.

## Format

JSON Web Tokens, because every portal has a library for them. HS256 was rejected: each of 1,200 edges would hold the secret that
issues tokens. The key's type selects the one algorithm, so a token cannot choose it. A signed token cannot have the admin role.

## Distribution

| option | result |
| --- | --- |
| Copy config.json to every machine and reload | No protocol change, but a revocation takes 1,200 copies and misses machines that are down. |
| Save hashes and public keys with the epochs | Chosen. One command; a node that returns serves nothing before it has a current epoch. |

`token rotate` saves two epochs: it adds the new value, writes the secret to disk, and only then limits the old values. With one epoch, a
crash between the save and the write would lock the operator out at an overlap of 0.

`apply` rebuilt the operator's directives field by field, which would have restored the first tokens. It now replaces only the
fields that it prunes, and the rotation test includes an `apply`.

## Memory

Importing `cryptography.x509` took a node from 48.4 to 55.6 MiB, and `jwt` to 56.3. Both are imported on first use: at the first
signed token, or the first scrape of the certificate's expiry.

## Certificates

Calling `load_cert_chain` again on the live context can leave a new certificate with the old key if the file is half written. Each
reload builds a new context instead, and a failed one keeps the previous.
