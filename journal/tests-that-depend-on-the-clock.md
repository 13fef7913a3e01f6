# The tests that depend on the clock

**Topic:** Testing. **Question:** Which tests can stop a landing by bad luck? **Answer:** Pending. **Key number:** Pending
