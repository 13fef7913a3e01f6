add_test(NAME spec.models COMMAND ${SYSTEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py)
set_tests_properties(spec.models PROPERTIES PROCESSORS 2 TIMEOUT 900)
