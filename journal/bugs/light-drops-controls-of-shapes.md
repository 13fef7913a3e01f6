# A control that Ferry knows for shapes is dropped on a light

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/moonray_light_visibility_ignored`.

**How it showed.** A light with `moonray:visible_in_camera = "force on"` was not seen, and the command exited 0. So it was with Cycles' and Omniverse's switches, with
a matte on a light, and with a pattern of Karma's that hides a light from reflections.

**Found by.** A trial of public files. Nineteen of hdMoonray's tests have that line.

**Cause.** There were three. A control was passed over on any prim that its rule was not about. The walk took the primvars of visibility for shapes, so they counted as read on a light too.
And a value that is idle for shapes, such as 1 for "visible", was dropped before any light was met, though a light is hidden by default.

**Fix.** Each subject has its own rule for a control. A light's own controls are judged afresh at the light, and one with no rule for lights is refused. A light finds the controls
that it reads under any prefix, and reads four more switches for the camera. See [the decision](../switches-and-idle-controls.md).

**Test.** `system.usd_switches.Lights`, which fails on 98a71f27.

**Cost.** None.

**Attempts to break it.** An independent tester tried twenty controls on a light, nearly all of them also on its group, and eighteen more on the light alone. An inherited `arnold:exposure` and a light's own `arnold:normalize` were dropped, which is [now fixed](small-controls-still-dropped.md). A group's switches of visibility are taken to be for its shapes, so they show no light to the camera.
