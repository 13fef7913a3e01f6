# A sanitizer's runtime cannot be linked statically.
if(NOT FERRY_SANITIZER)
  add_executable(launcher launcher.cpp)
  target_compile_options(launcher PRIVATE -march=x86-64)
  target_link_options(launcher PRIVATE -static -s)
endif()
