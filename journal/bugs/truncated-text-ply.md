# A text PLY file that was cut within its last number was accepted

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/truncated-text-ply`.

**How it showed.** It baked with one wrong triangle, and nothing was said.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** The end of the file was taken for the end of a number.

**Fix.** A file whose last line has no end gets a warning if its last number is a coordinate, or an index that another vertex's starts with. No more is possible, since
a sound file may have the very same bytes. Every cut that can be told is refused. For a time such a file was refused too, which [refused sound files](unended-ply-refused.md).

**Test.** The tests of `import.PbrtPly`, which were seen to fail without the fix.

**Cost.** A sound file that ends so gets the warning too. Only the first tenth of a mesh's indices are in doubt.

**Attempts to break it.** An independent review saw that a file that was cut just after a decimal point had no warning. At that time the fix was only a warning, and
the wrong triangle was still baked. Another review replaced it by the refusal that has since been undone, and its test by ones that require that.

A third cut up to 13 bytes from a file of 9,800 faces, with either kind of line end, plain and compressed. It kept its id while its last number was whole, and was refused after that.
The new tests are stricter than the old one, since they require a refusal wherever it required a warning and the number could have been another.
A second review compared the tests too. Only the case of a last index that ends in a full stop has gone.
