# Links kept packets of 2 KB and small windows

**Status:** fixed, and [measured on real machines](../wide-runs.md). **Kind:** slowness.

**How it showed.** On 400 workers, copying a harbor ran at 70 MB/s a machine and not 210, `market` took 200 s and not 55, tiles started again after
12 s of silence with no fault, and most frames ended with 5 to 8 s of no CPU and no traffic. The logs said nothing of the network.

**Cause.** To [bound the kernel's buffers](socket-buffers-not-bounded.md), a node under 5 GB began each link with 4 KB. To keep
[the ping honest](link-drops-large-packets.md), it then held the link's packets to 2 KB for life. A coordinator had room to grow 132 links. Where a
network's cost goes by the packet, that overloaded it, and BBR went on throttling the links long after the overload.

**Fix.** A coordinator, and a worker of over 2.1 GB, give each link its whole buffer at once. A smaller worker's packets grow with the link's window,
and a ping is long enough to make them. Links use Reno. Broken links and late messages are counted and logged.
[packets-and-windows.md](../packets-and-windows.md) has the options and figures.

**Test.** `./run guards sockets` fails at 289be607. `net.SocketBuffers.ABusyLinkHasLargePacketsBetweenWorkersOfAnySize`,
`ACoordinatorsThousandthBusyLinkHasAsLargeABufferAsItsFirst` and `LinksDoNotTakeTheSystemsCongestionControl` hold the three parts.

**Cost.** A ping has 32 KB each way, and not 10. A coordinator whose loop stands still could hold 256 KB for each worker in the kernel, on its two ports.
