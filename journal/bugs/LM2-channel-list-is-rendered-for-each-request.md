# LM2: the channel list is rendered for each request

Found by an independent tester (a model).

**Symptom.** With 3,000 channels, 500 requests for `/v1/channels.m3u` in one second made frames late.

**Cause.** Each took about 6 ms, mostly to quote the names.

**Fix.** The names are rendered once for each directory, and a request only joins them with its URL and token.

**Cost.** About 0.5 MB at an edge that has answered one.

**Test.** `tests/node/output/hls/test_requests.py::test_channel_list_is_rendered_once_and_has_the_token_of_each_request`.
