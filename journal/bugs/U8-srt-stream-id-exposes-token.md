# U8: an SRT stream ID exposed the publish token

**Finder.** An independent tester (a model), from the manual.

**Symptom.** SRT sends its stream ID unencrypted, even with a passphrase. Its reader could replace any channel through HTTP at any origin.

**Cause.** The stream ID was an ordinary publish token.

**Fix.** A listener that requires a passphrase accepts only a signed token for one channel with the audience `relaytree-srt`, which HTTP rejects. Such tokens have
their own request rate, so their reader cannot use up the publishers'. Loopback listeners and clusters without HTTPS still accept any publish token.

Two options were not built. A key derived from the publish token would be known to every reader of `config.json`, because origins have only the token's hash.
Accepting signed tokens for one channel, as the manual advised, would let their reader replace that channel through HTTP.

**Cost.** SRT encoders of a cluster with HTTPS need a new stream ID, and the cluster needs a signing key.

**Test.** The last two of `tests/node/ingest/listeners/test_srt.py`.
