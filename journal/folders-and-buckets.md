# Talking to a shared folder or an S3 bucket

**Topic:** The control plane and faults. **Question:** How does a node talk to a store that may hang? **Answer:** By blocking calls on threads that nobody joins, with libcurl for S3. **Key number:** A call ends after 20 s with no progress

**Decision:** blocking calls, on up to sixteen threads that exist only while there are calls. S3 is libcurl with its own signing, and pugixml.
**Date:** 2027-01-08. **Status:** in use.

## The problem

A store may hang: a hard NFS mount never returns. A worker's four disk threads cannot be lent to it, since a worker whose disk threads stand still is taken to have a hung disk.

## The options

| Option | Verdict |
|---|---|
| Amazon's C++ SDK | Not tried: it is not in Debian 12, and Ferry needs four requests. |
| libcurl's multi interface on the loop | Not built. It would put TLS and SHA-256 on the loop, and a folder would still need threads, so there would be two mechanisms. |
| Threads that nobody joins | Chosen. One deadline serves both kinds: 20 s with no progress, so a large object on a slow link is not cut off. |

## What is assumed of S3

The first two rows were read in the reference of ListObjectsV2 and in lists of S3's error codes. `AnyObjectStore` runs against SeaweedFS 4.18, and `S3Faults` against a scripted server. Amazon's own service has not been tried.

| | Assumed | So |
|---|---|---|
| Listing | A page may have fewer keys than were asked for. Only `IsTruncated` says whether more follow | An empty page is followed by its token. A cut answer is an error, and never a short list |
| Errors | `NoSuchKey` and `NoSuchBucket` are both 404, and the body has the code | Only the first makes an object missing. Only known codes are shown, since a message may quote the key's id |
| Ranges | One that begins past the end is 416, and one that only ends there is cut short | Both are "missing". A server that ignores ranges is refused |
| Retries | A request that got no answer may still take effect | Each call is one attempt, and callers repeat only what is safe to repeat |

Debian's libcurl 7.88 is given the query already sorted and escaped, and the body's hash as a header, so that signing depends on nothing that later versions add.

## Wrong guess: that linking libcurl is free

With the libraries that it needs, it added 4.5 MB to every process and 7 ms to every start, and `test_a_glb_ten_times_the_memory_bakes_within_it` no longer fitted its 40 MB. It is now loaded when an S3 store is opened.
