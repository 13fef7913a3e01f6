# One CTest test for each class in FOLDER/test_*.py that has tests of its own, with the folder as its
# label. harness.py says how a class sets its processors and timeout.
find_program(SYSTEM_PYTHON python3 PATHS /usr/bin NO_DEFAULT_PATH REQUIRED)

function(add_system_test name labels processors timeout)
  if(FERRY_SANITIZER)
    math(EXPR timeout "4 * ${timeout}")  # As long as tests/sanitizers/run.sh gives the others.
  endif()
  add_test(NAME ${name} COMMAND ${SYSTEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/harness.py ${ARGN})
  set_tests_properties(${name} PROPERTIES
    ENVIRONMENT FERRY=$<TARGET_FILE:ferry>
    LABELS "${labels}" PROCESSORS ${processors} TIMEOUT ${timeout} SKIP_RETURN_CODE 77)
  # CTest fills each free processor with the next test that fits, so wide tests would all start last.
  if(processors GREATER 2)
    set_tests_properties(${name} PROPERTIES COST ${timeout})
  endif()
endfunction()

function(add_system_tests script)
  get_filename_component(module ${script} NAME_WE)
  cmake_path(GET script PARENT_PATH folder)
  cmake_path(GET folder FILENAME label)
  string(REGEX REPLACE "^test_" "system." topic ${module})
  file(STRINGS ${script} lines REGEX "^(class |    (processors|timeout) = [0-9]+$|    def test)")
  foreach(line IN LISTS lines)
    if(line MATCHES "^class ([A-Za-z0-9_]+)\\(SharedFarmTest")
      set_property(DIRECTORY APPEND PROPERTY shared_farm_classes ${module}.${CMAKE_MATCH_1})
      unset(class)
    elseif(line MATCHES "^class ([A-Za-z0-9_]+)")
      set(class ${CMAKE_MATCH_1})
      set(processors 2)
      set(timeout 900)
    elseif(line MATCHES "^    (processors|timeout) = ([0-9]+)")
      set(${CMAKE_MATCH_1} ${CMAKE_MATCH_2})
    elseif(class AND NOT TEST ${topic}.${class})
      add_system_test(${topic}.${class} "${label}" ${processors} ${timeout} ${script} ${class})
    endif()
  endforeach()
endfunction()

file(GLOB scripts CONFIGURE_DEPENDS */test_*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
foreach(script ${scripts})
  add_system_tests(${script})
endforeach()
get_directory_property(classes shared_farm_classes)
add_system_test(system.shared_farm "light;pictures" 4 1800 farm.py ${classes})

# `./run sanitize` runs these under the address sanitizer.
if(FERRY_SANITIZER STREQUAL address)
  set_tests_properties(system.backup.Backups system.farm_denoise.Blocks
    PROPERTIES LABELS sanitized COST 200)
endif()
