# One artist's setting of USD changed another's push

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/one_artists_usd_setting_changes_anothers_push`.

**How it showed.** After a push with `PCP_OVERRIDE_INSTANCEABLE=0`, a push without it differed from its own bake.

**Found by.** An independent tester of the clients.

**Cause.** The wheel's USD obeys the environment too, but the settings were in a memo's name only under `FERRY_USD_PYTHON`.

**Fix.** They are in it for any USD. So are any variable that USD says it has defined, the content of `PIXAR_TF_ENV_SETTING_FILE`, and Python's version (`studio/plugins.py`).

**Test.** `system.usd_stale_memos.BetweenPushes`, seen to fail without the fix.

**Cost.** Artists whose settings differ do not share memos.
