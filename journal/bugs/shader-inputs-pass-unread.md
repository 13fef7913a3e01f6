# A shader's inputs in a USD layer are not checked

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/glass_priority_ignored`.

**How it showed.** Arnold's `dielectric_priority` and a misspelt `basecolor` changed no bit, and the command exited 0. A sweep of MaterialX's standard nodes then showed four more that were dropped:
`retroreflective`, the normal of sheen and of translucency, the tangent of `gltf_pbr`, and the displacement of a `surfacematerial` node.
Two public stages also lost the colour spaces that they state in inputs such as `file:colorSpace:name`.

**Found by.** A trial of public files.

**Cause.** Only the inputs in a `.mtlx` file were checked, and only against their node's definition. Nothing compared a shader's inputs with those that its reader had asked for.

**Fix.** A network records each input that is asked for, and refuses the rest by name unless they are harmless or idle. A `surfacematerial` node gives its displacement, and a colour space beside an input is read.
See [the decision](../unread-inputs-and-schemas.md).

**Test.** `system.usd_unread_inputs.Refused`, which fails on 98a71f27, and `NotRefused`.

**Cost.** A stage with an input that no renderer reads now needs `--allow` and that input's name.

**Attempts to break it.** An independent tester gave about thirty inputs to Arnold's and MaterialX's image, normal map and surface nodes, and read each place that asks only whether an input is connected. Constant `uvcoords` of an `arnold:image` were dropped, which is [now fixed](small-controls-still-dropped.md).
