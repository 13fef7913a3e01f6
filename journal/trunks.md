# Crossing the network once

**Topic:** Rays between workers. **Question:** What does a new production view wait for? **Answer:** For the machines' ports, so all that goes between two machines now takes one link. **Key number:** A simulated new view of `tavern` takes 4.3 s, down from 6.1, with eight workers on a machine

**Date:** 2027-01-10. **Status:** in use where machines run four workers or more. It has not run on real machines.

## The problem

On [400 real workers](wide-beside-the-release.md) a new production view idled for 35 to 43% of its time. The guess was that a long path waits for its link's turn at each hop.

**That guess was wrong.** The [load simulator](load-simulator.md) prices a port at 25 µs a packet and 5.5 µs a kilobyte, which was fitted to other frames. Those prices, applied to the counts of the real frames, give the seconds below for an average machine's port.
A ray's bytes count 1.9 times, for the relay. Half of the replicas' bytes are taken to come from the same machine, which is a guess.

| At a2928fd1 | Messages | Rays, results and pages | Replicas | The port's seconds | The frame's seconds |
|---|---|---|---|---|---|
| `tavern`, a draft | 4.0 | 4.5 | 3.5 | 12.0 | 12.4 |
| `tavern`, a working frame | 5.4 | 8.3 | 3.1 | 16.8 | 15.9 |
| `cloud`, a draft | 7.4 | 4.5 | 7.7 | 19.6 | 21.8 |
| `cloud`, a working frame | 12.5 | 11.9 | 7.8 | 32.2 | 33.4 |
| `market` | 14 | 55 | 21 | 90 | 81.3 |
| `regatta`, new | 6.3 | 5.2 | 4.4 | 15.9 | 24.1 |
| `fur`, new | 8.2 | 3.6 | 3.2 | 15.0 | 27.2 |

So five of the seven ran at their ports' limit. The simulator agrees. In its `tavern` the average port was over 90% busy for half of the frame, and ports twenty times as fast took the frame from 6.05 s to 4.04.

## The options

- *A row of the grid is a machine.* A prototype gained 13 to 34%. Bytes cross once, but a worker has 56 links and not 39, and most messages still cross the network.
- *Send large parcels straight to their destination.* It [lost before](market.md). A message of the real `tavern` had 12 rays, for several workers, so few parcels are large.
- **Trunks.** A parcel takes three legs, of which two are within a machine. A worker has 13 links, so at the same rate of messages each link sends three times as often. A machine whose network is slow no longer delays other machines' rays.
  The price is that the workers copy and encrypt each byte three times, and not twice.

A worker tells machines apart by the host in their addresses. The failure domain would not do, since it may be a rack.

## Figures

    ferry_load_simulator --harbor 100MB --production --workers 96 --width 512 --height 256 --spp 8 \
        --region-scale 16 --replicas 100 --message-cost 65 tavern

The farm is cold, and has eight workers on a machine. For these runs a ray's time was tripled, a hop cost 3 µs, and the leader assigned replicas at the pace of 400 workers, all to resemble the real frames. Each cell has two seeds.

| Seconds | The grid | Trunks |
|---|---|---|
| `tavern` | 6.06, 5.79 | 4.30, 4.45 |
| `regatta` | 5.32, 5.60 | 3.89, 3.90 |

[Fewer paths in flight](fewer-rays-and-messages.md) relieve the same ports, so with that change trunks gain less.

**This gain needs several workers on a machine.** The studio's size has two, and keeps the grid. One worker with all of a machine's cores is better than either. `cloud` outlasted the time that its runs were given.

48 real workers with TLS, on six loopback addresses of one machine, gave the same image as on the grid, also with a worker killed in mid-frame. That machine was overloaded and has no ports, so the run says nothing of speed.
