# Bulk data goes through a gateway on every coordinator

**Topic:** Clients and operations. **Question:** How do images and uploads avoid the leader's loop? **Answer:** Through a gateway on every coordinator. **Key number:** A 4K fetch takes 0.04 s of that loop, down from 0.21

**Decision.** Images, uploads and reads of blobs are carried by a gateway that every coordinator runs, standbys too, on a
loop and connections of its own. Clients still never talk to workers.
**Date:** 2027-01-05. **Status:** in use.

## The problem

Every byte between a client and a worker passed through the loop that also hears heartbeats and renews the leader's term. There it was
decrypted, hashed twice and parsed, and each request for 64 tiles waited for a transaction of etcd. A 4K frame is 265 MB of sums,
and 2.1 GB with every layer; a push of the studio's scene is 1.5 TB. With 400 workers, one frame took 0.4 to 0.5 of the leader's core and four took 0.7.

## The options

These were compared by argument, because they differ in what they ask of a studio more than in speed.

| | Clients call workers, with a ticket that the leader signs | A gateway on every coordinator |
|---|---|---|
| Bandwidth | That of all the workers | That of all the coordinators; add a standby for more |
| Firewall | Every workstation needs a route to every worker | As before, and one more port among the farm's own machines |
| Secrets | Every worker needs a TLS key and a certificate for its name | None new |
| A revoked token | Works until its tickets expire | Fails at once |
| Exposed to workstations | 400 workers whose memory is budgeted to the megabyte | The same HTTP server as before |
| The web page | Needs a relay anyway, so there would be two mechanisms | Unchanged |
| A client | Opens a TLS connection to each of 400 keepers for one image | Keeps a few connections |

The gateway won. One artist's own link is slower than a coordinator's, so direct calls would help only when many transfer at once.

## What had to be kept

- **Counts never fall.** A gateway knows no count of its own. For each request it asks the leader, which answers after a linearizable read. The one
  exception is a request whose tiles are all final: no later leader can have a higher count, so the fetch at the end of a frame does not wait for etcd.
- **Connections between nodes carry messages one way,** so a worker answers by dialling the caller. Sharing the coordinator's port would have brought
  the answers back to the leader's loop. That is why the gateway has a port of its own.
- **A frozen standby used to cost a client nothing.** A client therefore uses a standby only after it has answered a probe in the background.

The simulator runs the real gateway beside each coordinator, and its checks of counts and exactness apply to it unchanged.

## What it gave

Fetching a 4K frame took 0.21 s of the leader's loop, and now takes 0.04 ([exr-output.md](exr-output.md) has the table). A gateway gives a tile's first holder
0.4 s before it turns to the second, so a machine that has lost power does not hold up the image until the leader notices. Later rounds have 3 s, because
with a short timeout alone a crowd of readers never gets an answer ([client.md](client.md)).
