# The layer `motion` changes the beauty's last bits, if the source has no shutter

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `break-pictures/motion_layer_changes_the_beauty`.

**How it showed.** With a moving lamp every pixel had other noise, by up to 0.024 at 4 spp. With a moving box 1.8% differ, by 2e-7.

**Found by.** An independent tester of the importers' fixes.

**Cause.** For [its vectors](sharp-frame-has-no-vectors.md) the source is read with motion. The light tree bounded each light's whole course, and what moves is traced with other roundings.

**Fix.** A source that is read only for vectors is now read as its still is, and what moves is given a *drift*: the pace that it starts with, in one straight span.

| What differed from the still | With a drift |
|---|---|
| A small mesh or curve that moved became an instance, which rounds otherwise | It stays where it is, and each vertex has its pace |
| Ids were hashes of a whole course, and they order the light table and seed a cut-out | Triangles, curves, instances and prototypes are named by their start |
| Dicing, welding and the cutting of curves looked at every key | They look at the first |
| A key of no size kept a trace, and a light was reshaped to follow its course | The start is taken as it is |
| A glow that moved had more slack for its shadow rays | It is listed as a still one |
| Velocity fields smeared a volume, though they give no vectors | They are not read |
| The default camera framed the whole course | It frames the bounds as the shutter opens |
| A stage that turns its blur off was shown at the middle of its own shutter | That shutter opens on the frame |
| A `motion` that a shot states was no longer blurred | The source is then read as a still |

A drift follows no turn, so a scene that was baked with one refuses a `shutter`, as the still's bake does.

Two other ways were weighed. To make every small mover an instance in stills too was built and timed: 5,000 moving cubes took 15.2 and 16.0 s of CPU for 13.4 and 12.1, and glows and cut-outs still differed.
To take the vectors from a second scene would hold by construction, but a job has one scene.

So it does not hold by construction. By the code, noise may still differ for a glow or a cut-out that deforms and whose material reads more than two sets of primvars, since their tables are cut by the count of keys.
A default camera may stand a little farther back if an instance deforms.

**Test.** `system.usd_sharp_vectors`, `system.usd_bystanders.Vectors`, and `test_the_layer_of_motion_changes_no_bit` of `system.gltf_bystanders.Bystanders`.

**Cost.** A sharp frame with vectors has the noise of one without. A push of a glTF file that has no camera reads every mesh if the layer is asked for.

**Attempts to break it.** An independent tester reported of an earlier, partial fix that seven kinds of moving or growing light kept their mean brightness. Of this one, none yet by anyone but its author.
An independent tester reports: Compared vectors with 1e0a95e1's for 64 USD and 18 glTF things that turn, deform, nest or are instanced, and some on a farm; all kept their bits and only small curves got other vectors, but a scene of d44ac740 and a stage with a motion RenderVar lost their blur, which is now fixed.
