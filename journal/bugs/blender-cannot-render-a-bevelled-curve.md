# Blender's add-on failed on any curve with a bevel, with USD's "Cycle detected"

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** `clients/blender_cannot_render_a_bevelled_curve`.

**How it showed.** A scene with a pipe could not be rendered, the error named no cause, and no kind allowed it. 0.3.0 did the same.

**Found by.** An independent tester of the clients.

**Cause.** Blender makes a curve's surface an instance within the curve. The exporter writes only the spline, and writes that instance as a reference to its own parent.

**Fix.** The add-on refuses the curve by name as `geometry`, and says to convert it to a mesh. It takes the reference out, so that with `geometry` allowed the spline is what Ferry reads. Without instancing the exporter writes the spline twice, and still no surface.

**Test.** `test_a_curve_with_a_surface_is_refused_until_it_is_allowed` of `system.blender_addon.Addon`.

**Cost.** The add-on walks the exported prims once.

**Attempts to break it.** None yet.
