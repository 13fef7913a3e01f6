# A .mtlx file's image made a scene's id depend on its package's name

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `break-pictures/packaged_image_changes_the_id`.

**How it showed.** A folder and two packages of it had three ids.

**Found by.** An independent tester of the importers' fixes.

**Cause.** The image was labelled by the base name of `a.usdz[t.png]`.

**Fix.** It is labelled by its name within the package.

**Test.** `system.usd_identity.SameFiles.test_the_image_of_a_mtlx_file_is_the_same_in_any_package`.

**Cost.** Such a package bakes to another id.

**Attempts to break it.** An independent tester reports: With the image in a subfolder, a folder, packages with spaces, accents and brackets in their paths, and a package in a package all had one id.
