# A shot could ask for more bounces in hair and volumes than credit allows

**Status:** fixed. **Kind:** bad input accepted. **Reproductions:** its test.

**How it showed.** `hair_bounces` of 1,025 and `volume_bounces` of 4,097 were accepted, though the schema refuses them.

**Cause.** The shot's checker lists the optional types whose range it checks, and no key had been an optional whole number.

**Fix.** It checks those too.

**Test.** `system.shots`, which holds the program to the schema, and failed without the fix.
