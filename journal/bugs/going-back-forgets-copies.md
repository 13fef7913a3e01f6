# A local farm that goes back to 289be607 and forward again forgets `--copies 3`

**Status:** open. **Kind:** lost data. **Reproductions:** `operator/going_back_forgets_copies`.

**How it showed.** It then has 2 copies, and says nothing. Two lost workers lost 13 regions.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: 289be607 rewrites farm.json without the key, and etcd does not remember it.

**Fix.** None has been tried.

**Test.** None. The reproduction needs the program of 289be607: run `farm up` with it and then with this one, and read `copies` in farm.json.
