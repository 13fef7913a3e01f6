# A light that is stretched at some frames cannot be aimed or resized by a shot

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A USD disk grows wider during a sequence. A change of its `center` was an unknown key from the first frame at which it is not round. Its `radius`, `normal` and `look_at` were too.

**Found by.** An independent tester of the clients and the importers.

**Cause.** A stretched disk or sphere is a `mesh` light, and each frame chooses for itself.

**Fix.** A mesh light takes a disk's keys: `center`, `normal`, `look_at` and `radius` (`src/shading/shot/mesh_pose.h`). They move, turn and scale it whole, so it keeps its stretch.
A stretched disk also states its `axis`, since a cone that a shot gave it pointed straight down. [A spot's own keys](stretched-spot-changes-its-type.md) came later.

**Test.** `system.usd_off_frames.Names`, in the tests that stretch a light.

**Cost.** None. The keys are not stored.

**Attempts to break it.** An independent tester reports: Stretched and mirrored disks that move took a shot's radius, center and look_at, and spheres its radius, with the same brightness at round and stretched frames.
