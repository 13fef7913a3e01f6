# Three controls are judged by only a part of the stage

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** Each of these exited 0.

- The settings had `karma:object:volumelimit = 0`, and one shape had its own limit of 6. The shot got one scattering. A glass with its own `refractlimit` of 16 likewise got the settings' 6 bounces.
- An asset with `karma:object:mblur = 0` was blurred if a still instance of it came before a moving one. With the moving one first, it was refused.
- `arnold:ignore_textures` passed in a stage whose only texture was its dome's.

**Found by.** An independent tester of [the stage's depths](stage-ray-depths-were-dropped.md), [switches](switches-taken-for-effort.md) and [idle controls](idle-controls-are-refused.md).

**Cause.** A shape's own limits counted as effort, which was harmless only while the settings' were ignored too. A prototype counted as moving if the walk had met any animation so far. Only materials counted as textured.

**Fix.** A shape's own limit raises a lower one of the settings (`shot/own_depths.py`). A prototype's switch is refused once the whole stage has been read, if some instance moves. A light's image counts as a texture.

**Test.** `system.usd_effort.Depths`, `system.usd_switches.Blur` and `system.usd_switches.NothingToActOn` each have a case that was seen to fail without the fix.

**Cost.** One shape's deeper limit applies to every path. The instance that moves may be of another asset than the one with the switch.

**Attempts to break it.** An independent tester put a deeper limit in a prototype, on a second instance, on one instance of an instancer, in a payload and on one of 3,000 shapes, and each raised the shot's. A switch of blur was refused under a moving parent, in nested instances and in an instancer that moves by samples or by velocities. `arnold:ignore_textures` was refused for a rectangle's texture, also in an instance.
