# One seam for what is not a sum

**Topic:** Shading and lights. **Question:** Where does a pixel keep what is not a sum? **Answer:** In a list of parts behind one interface, which no other code names. **Key number:** 21 files named Cryptomatte's counts, and now 3 do

**Decision.** A tile has a list of parts beside its sums. Each part adds hits, merges, settles, encodes, develops and states its size, and no other code names a kind of part.
**Date:** 2027-01-10. **Status:** in use.

**Problem.** Cryptomatte's counts were the only data of a pixel that is not a sum. A review counted 21 C++ files that named them: the tracer, the results on the wire, homes,
keepers, the leader's estimate of room, the gateway, the client, the reference and the proofs. The depth of the closest sample would have repeated all of that. So would
Cryptomatte by material, deep alpha and the cells of a light cache.

## Options

These were weighed by argument, and only the last was built.

| Option | For and against |
|---|---|
| Keep a minimum in a sum's 128 bits, with a rule for each channel | It is the least code for a depth. But every loop that adds sums would test each channel's rule, in every frame, and zero would no longer mean "nothing yet". It does nothing for data of varying size. |
| A `std::variant` of the kinds | It needs no virtual call. But every kind's header would reach all the sources that include the film, and a new kind would rebuild them. |
| Tag each part in a tile state | A state would describe itself. But all stored states would need converting, and every reader already has the shot, which says what the parts are. |
| **An interface, and a table of the kinds** | A hit costs one virtual call for each part. A frame with no part has an empty list. |

All the parts that are foreseen are lists of entries, each with a pixel and a key, where two entries with one key fold into one. `ListedPart` does the gathering and the
framing for such a list, so a part supplies only its entry and its developing.

## Cost

Instructions of `ferry render` on a harbor of 20 MB, at 48 x 27 and 64 samples on one thread, counted by Cachegrind with the loading included:

| Layers | 0.2.0 | With parts |
|---|---|---|
| None | 3,112.7 M | 3,113.6 M |
| `cryptomatte` | 3,147.7 M | 3,156.9 M |

The 13 guards of the kernel, the traced paths and a tight farm stayed within their margins. On a farm of four workers, 24 random scenes had the bits of 0.2.0, and a Cryptomatte that a farm of 0.2.0 had stored was developed to the same bits.

## Stored states

Released versions wrote the count of Cryptomatte's entries after the sums, which was a zero byte in a frame without them. The rule is now that each part is written in the order
of the table, and a list with no parts is one zero byte. That gives the released bytes for every shot that a release could render, so `FilmLayout::kFormat` stays 1 and nothing is converted.
The entries of a matte keep their ranked order for the same reason, though reading them needs no order.

**Wrong guess:** that keeping the bytes would let a later release refine an image of 0.2.0. The kernel's hash takes in the protocol's version, so any new release refuses that, whatever the film does.

## What the seam leaves to later parts

- A part is given only `FirstHit`. Cryptomatte by material adds an id to that struct. The cells of a light cache need later vertices, and so a second hook beside `add_hit`.
- A part develops into flat channels. Deep alpha needs an image that can hold samples.
- `list_objects` gives the objects' names alone, because that is the one list which can be read from the index of any release.
