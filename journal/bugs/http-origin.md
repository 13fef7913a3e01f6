# A page over plain HTTP could give orders through an operator's browser

**Status:** fixed. **Kind:** security. **Reproductions:** `security/http-origin`.

**How it showed.** A farm with TLS took `http://HOST:PORT` for its own origin. Whoever could redirect packets served a form there,
and the browser added the operator's token.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** `is_from_another_site` allowed both schemes.

**Fix.** It allows only the server's own.

**Test.** `coordinator.AccessTest.APageOverPlainHttpAtTheFarmsAddressIsAnotherSite`.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which holds. It saw the test fail with both
schemes allowed.
