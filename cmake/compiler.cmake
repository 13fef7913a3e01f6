set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Every machine must compute the same bits: one fixed instruction set, and no operation that the
# source did not spell out. The two -fno flags drop errno and trap bookkeeping, and change no value.
add_compile_options(-march=x86-64-v3 -ffp-contract=off -fno-math-errno -fno-trapping-math)
# The vectorisers of gcc 12 break that promise in two ways: they fuse multiplications in spite of the
# flag, and they drop the rounding in double(float(x)). See journal/exact-hits.md.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-tree-vectorize>)
# Tuned for no processor, gcc 12 copies a record 16 bytes at a time and clears it with `rep stos`.
# This is faster on AMD's too. See journal/cost-of-a-path.md.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-mtune=icelake-server>)
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
# gcc takes the sources that a unit includes (layers.cmake) for headers, and warns of their local types.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
