# A web page could write to the etcd of a farm without secrets

**Status:** fixed. **Kind:** security. **Reproductions:** its test.

**How it showed.** A page in a browser on the farm's machine could POST to etcd's JSON gateway, if it guessed the address. It could not read the answer, but etcd carried out the request.

**Found by.** The manual admitted it, and a reviewer listed it among the known faults.

**Cause.** etcd's `--cors` only decides which headers an answer has, and its `--host-whitelist` has to allow the address that clients use.

**Fix.** The warden now holds the client port without secrets too, and cuts any connection that sends an `Origin` header. etcd itself listens on another random loopback address, which is not on its whitelist, so it refuses a page that finds it.

| Option | Against |
|---|---|
| Allow only a host name that no browser can reach, and send that from Ferry | `curl` and Prometheus would be refused too |
| Use ports that browsers refuse to dial | There are few, and the ports of `ferry etcd` are the operator's |
| **Relay the port** | One more hop |

The peer port needs a header that a page cannot send unasked.

**Test.** `system.etcd_recovery.Strangers.test_a_web_page_writes_nothing_to_an_etcd_without_secrets`, which was seen to fail without the fix.

**Cost.** Calls to etcd take one more hop, as they do with secrets, and a member whose warden is frozen serves no client. While a member tries its disk at its start, its etcd listens for a moment on a random port with no relay.

**Attempts to break it.** None yet by anyone but its author.
