# The key `indices` was missing from the request ID and the OpenAPI document

**Found by** a tester (a model). A second estimate request with the same idempotency key and other `indices` got 200 without effect.
`/openapi.json` referred to a schema that it lacked.

**Cause.** `indices` came with a new body model, which neither the request ID nor the list of schemas included.

**Fix.** Both include it.

**Test.** `test_estimate_requests_with_one_key_and_other_indices_both_take_effect` and `test_every_reference_has_its_schema`.
