# The program outgrew its share of a small worker's cap

**Status:** fixed. **Kind:** other broken promise.

**How it showed.** `farm_scenes.MoreThanFit` peaked at 81 to 84 MB under a cap of 80. So did 102263c7, on a busy machine.

**Cause.** The budget allows the program 24 MB. An idle worker had 28 resident, of which 24 were pages of its files, mostly touched only by the loader, by initialisers and by the kernel's probe.

**Fix.** A worker unmaps those pages once it has started. To raise the share would have refused scenes that fit today.
