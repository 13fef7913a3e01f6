# A push said "Read 9 of 8"

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** A push of the glTF sample ToyCar said that it had read more files than there are.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** An image that glows is read for the light table, and again to be sent. Each reading was counted.

**Fix.** The plan notes which images have been read, as it does for meshes.

**Test.** `bake.BakePlan.CountsAFileOnceHoweverOftenItIsRead`. ToyCar's push was seen to say 9 without the fix, and 8 with it.

**Cost.** None.

**Attempts to break it.** An independent review pushed ToyCar, LightsPunctualLamp and the kitchen twice each. Each first push read all its files once, and each second none.
