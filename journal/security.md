# Security: how links are protected, how to serve HTTP, and whom to turn away

**Topic:** Clients and operations. **Question:** How are links between nodes protected? **Answer:** By TLS 1.3, with the farm's key as its pre-shared key. It replaced a handshake of our own. **Key number:** 14 KB for each end of a link, and 0.4 ms to open it

**Decision.** Links between nodes are TLS 1.3, with the farm's key as the pre-shared key and an X25519 exchange (c2b5e85). Strangers compete
for connections only with each other.
**Date:** 2027-01-05. **Status:** in use. "The first design for links" describes what TLS replaced.

Figures are from one machine with a load of 20 or more on 32 cores, so times are CPU times unless they say not.

## TLS between nodes

**The problem.** The first design was a handshake and a record layer of our own. A review found no flaw in it. But it had no forward
secrecy, nobody else had ever examined it, and a studio's security review would have stopped there. It had won on memory, for workers of 96 MB,
which are a test rig: on a studio's workers the difference is a few megabytes in 16 GB.

**A pre-shared key, not certificates.** With certificates, each worker would need one for its own address, and each handshake two signatures. With
the farm's key, a worker still needs one file, and the same file everywhere. That alone cannot show *which* node has answered, so the key's identity names the
address that was dialled. This was chosen by argument. `openssl s_client -groups X25519 -psk KEY -psk_identity ...` completes a handshake with a worker.

**What a stranger costs.** The first trial had counted it against TLS that OpenSSL would do a key exchange for any stranger. That was a wrong guess:
with no certificate to fall back on, OpenSSL checks the key's binder first, and stops there. But it does allocate over 40 KB before it has read a byte, and a client can
make it wait by asking for another group. So the listener collects the first record itself, up to 1 KB, and closes the connection unless that one record was made with the key.

`transport_bench`, to 400 peers over loopback, as the CPU time of both ends. The ranges are of three runs each, taken alternately, of 3244dbd and c2b5e85:

| | Our handshake | TLS 1.3 | No secrets, before | No secrets, after |
|---|---|---|---|---|
| A message of 64 bytes | 14 to 19 µs | 18 to 20 µs | 15 to 19 µs | 13 to 20 µs |
| Of 4 KB | 19 to 23 µs | 26 to 35 µs | 23 to 24 µs | 16 to 21 µs |
| Of 64 KB | 118 to 142 µs | 115 to 154 µs | 97 to 126 µs | 46 to 77 µs |
| Heap for both ends of an idle link | 4.9 KB | 30.7 KB | 2.5 KB | 2.3 KB |
| Opening a link | 129 to 139 µs | 417 to 701 µs | 86 to 98 µs | 77 to 90 µs |
| A listener's time when 1,000 nodes dial it at once | not measured | 222 to 235 ms | not measured | 20 to 24 ms |

A message of 4 KB costs about 8 µs more, which is 0.03 s for each of 400 workers in a frame of 1.5 M messages. The storm of handshakes is spread over the loop's turns, one connection a turn,
so other messages are served between them. A handshake in progress takes 43 KB at each end, and a listener keeps as many as fit in its share for sockets.

On a secure farm of 64 workers of 96 MB, on one busy machine, with a harbor of 1.3 GB (three runs each):

| | Our handshake | TLS 1.3 |
|---|---|---|
| The workers' CPU seconds in a first frame of `aerial` | 21.5, 24.8, 26.2 | 29.3, 26.3, 26.3 |
| In the second | 16.9, 20.8, 20.5 | 19.9, 21.7, 21.1 |
| The largest worker's peak | 67.5, 69.4, 67.7 MB | 70.7, 71.1, 72.2 MB |

**Memory.** At the thousand size the largest worker had reached 88 MB of its 96, and an earlier run had seen one with 394 files open. So a worker with secrets
takes 400 links' worth, 6 MB, out of its texture pages. The scenes' share was left alone because the leader computes it too, and admits scenes by it. The reserve is
an estimate and not a limit: a worker still accepts 2,048 peers, since closing a link that is in use loses rays. With TLS, 1,000 real workers of 96 MB in cgroups then
rendered three frames and none was killed, though one had 654 files open ([speed-by-version.md](speed-by-version.md#a-thousand-small-workers)).

**The checksum stays.** TLS makes the checksum on each message redundant, but only on a farm with secrets. Dropping it there would give the simulator, which damages messages,
a different path from the one that studios run, to save a hash that is several times faster than the cipher.

## The first design for links

Nodes had to prove the farm's key. The question was what follows. With nothing, whoever can inject a packet can
change an image in silence, and anyone can read the scene. Three ways were built: bare frames, TLS 1.3 with the key as
its pre-shared key (819dd44, in memory only), and a handshake of two HMACs followed by AES-GCM (9efc7b8).

| Both ends together, with no socket | TLS 1.3, AES-128 | Handshake and AES-256 |
|---|---|---|
| Heap for an idle link | 29 KB | 2.5 KB |
| Opening a link | 375 µs | 18 µs |
| A message of 64 bytes | 1.2 µs | 1.5 µs |
| Of 4 KB | 4.5 µs | 5.1 µs |
| Of 64 KB | 50 µs | 60 µs |

A byte costs the same either way, under a nanosecond. The difference is memory. A worker of 96 MB among a thousand may
hear from all of them: about 14 MB with TLS, and 1.2 MB without. And TLS has OpenSSL parse a stranger's handshake and do a
key exchange for it, on the worker's loop, where ours checks one HMAC of 72 bytes. So the handshake won. Its price is a
protocol that is ours to get wrong, though made of standard parts, and no forward secrecy.

Against bare frames, over loopback to 400 peers (`transport_bench`):

| | Bare | Sealed |
|---|---|---|
| Heap for a link | 2.4 KB | 4.9 KB |
| Making a link | 103 µs | 115 µs |
| A message of 4 KB | 19 µs | 19 µs |
| Of 64 KB | 70 µs | 135 µs |

That doubling looked dear, and is not: a ray is 48 bytes, so it adds 0.05 µs to a hop. On six workers with no replicas, the
market at 320 x 180 x 16 makes 7.5 million hops and sends 360 MB. It took 19.5, 19.7, 21.6 and 20.1 s open, and 18.5, 21.1, 21.7 and
17.4 s sealed. The 0.3 s that it should cost is lost in the noise. A worker's peak rose by 0.5 MB. So there is no switch.

## cpp-httplib's server had to go

It keeps a thread for each connection and has no deadline for a request, only for each read. So 256 slow connections
would take all its threads, token or no token. Its client went later ([client.md](client.md)). The server is now one Asio thread with
OpenSSL and Boost.Beast's parser. Beast's limit on a head starts again with each piece that it is fed, so we count too.

## A full port

Refusing the newcomer gives the port to whoever fills it first. Dropping the oldest lets a fast flood push out an honest
peer in mid-handshake. So strangers have seats of their own, the address with the most loses one, and the kernel holds a
connection back until it has spoken (`TCP_DEFER_ACCEPT`). A ClientHello carries a code under the farm's key, so an honest node
leaves the strangers' seats in the turn in which it is accepted, even if the flood comes from its own address.

The same frame, with `tests/system/strangers.py` at every port from the farm's own address, 90,000 to 105,000 connections in 13 s:

| | Secure, quiet | Flooded | Open, quiet | Flooded |
|---|---|---|---|---|
| The frame, wall | 9.1 s | 8.6 s | 9.5 s | 8.5 s |
| Paths traced again | 0 | 0 | 0 | 0 |
| Slowest of 20 `ferry status`, wall | 0.05 s | 0.07 s | 0.08 s | 0.05 s |
| Peak of a worker's cgroup | 27 MB | 30 MB | 26 MB | 46 MB |
| Peak of a coordinator | 24 MB | 40 MB | 22 MB | 63 MB |

On an open farm a stranger who says hello is a peer, and only the limit on unfinished messages holds it.

## Three surprises with TLS

- A handshake took 4.4 ms, not 0.4. The machine's OpenSSL preferred P-384, which has no fast code there. A stranger could
  have asked for that anywhere, so only X25519 and P-256 are offered.
- The leader made a connection to etcd for each transaction. It now keeps one that was used in the last second. With both
  changes, `ferry status` went from 58 to 36 ms of wall time, against 27 on an open farm.
- With `--client-cert-auth`, etcd logs a warning for every request through its gateway. Naming an authority demands the
  certificate just as well, and a test shows that it does.

## Tokens in a file

They could have been in etcd, and then a revocation would reach both coordinators by itself. But a standby reads nothing
there, a request has to be judged before its body is read, and the first operator would need another way in. A file of
digests works before the farm is up. Its cost is a copy to each coordinator. Only this was built.

Scenes' names could have had owners. Then the second artist to submit a folder called `harbor` would be refused. Putting the
artist's name in front needs no record and refuses nobody.
