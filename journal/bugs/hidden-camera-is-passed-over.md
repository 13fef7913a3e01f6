# A camera in a payload or an instance was passed over

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A sequence cut to a later camera, or the default one, at the frames that hid the payload of its rig. A stage's only camera was not found if it was hidden or a guide in a payload, or was in an instance.

**Found by.** An independent tester of the clients and the importers.

**Cause.** Beyond the unloaded stage, only the walk over what is drawn offered cameras.

**Fix.** The roster offers those that only this frame hides. The others count if the stage has no camera besides, since an asset's own hidden camera must not take the shot's place. A payload that is always hidden is still not opened. Cameras in instances [come last](instanced-camera-is-passed-over.md).

**Test.** `system.usd_off_frames.Cameras`.

**Cost.** A stage with no camera has the hidden prims in its payloads listed, at about 70 µs each on a busy machine.

**Attempts to break it.** An independent tester reports: A hidden guide took the shot, and two kinds of stage were refused for their shutters, which is fixed.
