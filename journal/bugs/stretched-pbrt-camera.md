# A pbrt camera's stretch was dropped in silence

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** With `Scale 2 1 1` before `Camera`, pbrt stretches the picture. Ferry did not, and gave no warning.

**Cause.** Only the length of the camera's y axis was read.

**Fix.** Ferry's pixels are square, so it gets the warning that any other approximation does.

**Test.** `import.PbrtShot.ACameraThatIsStretchedIsWarnedOf`. Such a file was seen to get no warning without the fix.

**Cost.** None.

**Attempts to break it.** None yet.
