# A Hydra delegate that reads no light

**Topic:** Clients and operations. **Question:** How does a lighter see the farm's picture in their own viewer, with one translator? **Answer:** The delegate sends the host's unsaved layers, and the translator opens the published stage under them. **Key number:** An edit costs the viewer 0.4 ms with 10 unsaved lights, and 20 ms with 1,000

**Decision.** `hosts/hydra` reaches the host's `UsdStage`, copies each layer that differs from its file, and talks to `ferry view` through a socket.
**Date:** 2027-01-10. **Status:** in use.

## The problem

A first prototype took each light from Hydra and wrote it back as USD. But Hydra lists no plain attribute, such as Houdini's barn doors, and it has flattened transforms and links.
So the picture could not equal that of the saved stage, and whatever mended that would be a second reader of lights. The prototype also waited for each frame.

## The design

**The stage.** A delegate is given no stage. But USD asks an adapter with no schema about every prim, so the plug-in has one, which hangs the stage and its time on each root prim.

**The overlay** is a copy of the host's session layer, whose last sublayer is the stage. The translator opens it as a session (`composition/overlays.py`), and gives each edited layer the content of its copy.
The stage therefore stays the root. Its materials and images keep their names, the publisher's memos hold, and the workers [keep their replicas and hits](host-scenes.md). With no edit it is the very scene that was published.

**`ferry view`** pushes the overlay, and gives the shot to the previewer of [`ferry live`](live-lighting.md). Edits are numbered, so the delegate knows when a picture is of the newest one.
One edit is under way at a time, since a layer that changed during a reading would be refused.

## What the viewer pays

These are milliseconds of the viewer's own thread in one call of `Render`, at 1920 x 1080, with lights in the session layer. Each is the median and the most of nine, on a busy machine.

| Unsaved lights | After an edit | The next call |
|---|---|---|
| 10 | 0.4, 0.9 | 0.1, 0.6 |
| 1,000 | 20, 22 | 1.1, 1.6 |
| 4,900 | 126, 158 | 6, 18 |

A call that takes in a new picture took up to 12 ms. The copy cannot be made on another thread, since the host may edit meanwhile, so a layer of over 5,000 prims is named and not sent.
The time from an edit to its picture was not measured on a quiet machine. It is a [push of an edit](usd-memos.md) and then a job of `ferry live`.

## The options that lost

These were chosen by argument.

| Option | Why it lost |
|---|---|
| Write Hydra's lights as overrides | It loses what Hydra has lost, and cannot tell what the host has deleted. |
| Write the composed lights, from the stage | A value that was cleared, or a light that was deleted, would show through from the saved file. |
| An ordinary layer that has the stage as a sublayer | Names and memos depend on which layer is the root, so the first edit would be a cold frame. It also cannot take anything out of a layer. |
| Drive `ferry live` through its files and its page's requests | It polls files, so nothing says which picture is of which edit. It also reduces large frames. |
| Keep a mirror of each layer, and patch it from USD's notices | An edit would cost what it changed, and the limit could go. It is the next step if rigs that large are edited in one layer. |

## Wrong guesses

- `usdrecord` was taken to pass only matrices for its camera. It passes the prim's path, so a test of a free camera through it showed nothing, and the delegate said nothing. A missing camera is now an error.
