# A light that was linked to a part of an instance shone on nothing

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** The guide says that such an instance is linked as a whole, but it was not linked at all. A light within an instance also had the
links of the first instance's.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Membership was asked only of the instance's own path, and a prototype's lights were read once.

**Fix.** An object is a member if a part of it is included. A link is moved to each instance that has its light.

**Test.** `test_each_light_is_linked_to_its_own_instance` of `system.usd_omissions.InstancesThatDiffer`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review compared the lights of nested instances, each linked to its own part, with those of the same stage
without instancing. Each shone on its own instance.
