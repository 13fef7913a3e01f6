# A pbrt camera's stretch was dropped in silence

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** With `Scale 2 1 1` before `Camera`, pbrt stretches the picture. Ferry did not, and gave no warning.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Only the length of the camera's y axis was read.

**Fix.** Ferry's pixels are square, so it gets the warning that any other approximation does.

**Test.** `import.PbrtShot.ACameraThatIsStretchedIsWarnedOf`. Such a file was seen to get no warning without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried nine transforms and screen windows. A sheared camera had no warning, and now has one
(`ACameraThatIsShearedIsWarnedOf`). A screen window that runs backward was not flipped, and its warning spoke of something else. It now flips the
picture (`AScreenWindowThatRunsBackwardFlipsThePicture`). Such files were seen to go wrong without those changes. They were not rendered with pbrt itself.

Another review turned the screen window round in x, in y and in both, for both cameras, mirrored and not. Each picture was the exact flip of the plain one.
