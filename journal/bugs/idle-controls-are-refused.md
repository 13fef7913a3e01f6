# Controls with nothing to act on are refused

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `public/idle_controls_refused`.

**How it showed.** A stage with a pinhole and one matte wall was refused for `arnold:ignore_dof`, for a light's `volume` and `transmission`, for `usdlux_version` 25.05,
and for a `moonray:class` that repeats the light's type. The only way on was to allow a whole kind.

**Found by.** A trial of public files.

**Cause.** A control was judged only by the prim that has it, though those of lights and of settings act on other prims.

**Fix.** The walk notes what the shown prims are. A refusal that depends on that waits until the whole stage has been read. `--allow` also takes one name.
See [the decision](../switches-and-idle-controls.md).

**Test.** `system.usd_switches.NothingToActOn` and `AllowingByName`, which fail on 98a71f27.

**Cost.** None.

**Attempts to break it.** An independent tester put the subjects in other processes' parts of a stage, and made them of three kinds of glass. Each was found. `--allow` by name held with `render`, `bake`, `push`, `submit` and `FERRY_ALLOW`, and a second `submit` without it was refused again. A light's texture was missed, which is [now fixed](controls-judged-by-part-of-the-stage.md). A fog that a shot adds is not a volume of the stage, so a light's `arnold:volume` does not act on it. Such a shot is [now refused](fog-ignores-a-lights-volume-controls.md).
