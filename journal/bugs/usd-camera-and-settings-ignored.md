# Parts of a stage's camera and render settings were ignored

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/anamorphic_frame_is_wrong`, `specs/binding-purposes-are-a-list`,
`specs/default-purpose-always-drawn`, `specs/settings-default-resolution`.

**How it showed.** Frames with a film offset or anamorphic pixels missed their plates. Keys and zooms within the shutter, a shot file's shutter and all products but the first were lost.
A variable named `diffuse` got all diffuse light whatever its expression, and `cameraDepth` was 4.87 in the corner of a wall at 4. A printed shot froze an animated camera.

**Cause.** The translator read the attributes that a shot had a key for, and nothing listed the others.

**Fix.** A shot has `shift`, `pixel_aspect`, `planar_depth` and [keys](../camera-keys.md), and a [printed one](../printed-shots.md) follows the scene. The rest is refused by its kind.

**Test.** `system.usd_camera` and `system.usd_outputs`. One test holds the tables of docs/usd.md to the installed schemas.

**Cost.** Settings with no resolution give 2048 x 1080, and `includedPurposes` needs `default` for prims that have no purpose.
