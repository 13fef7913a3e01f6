# Writes translator_archive.cpp, which holds FILES as a zip file. They are named from ROOT.
set(zip ${CMAKE_CURRENT_BINARY_DIR}/translator.zip)
# Python keeps nothing that it compiles from a zip file, and compiling was most of the translator's
# start. So the archive has bytecode too, which a Python of another version passes over.
set(copy ${CMAKE_CURRENT_BINARY_DIR}/translator)
file(REMOVE_RECURSE ${copy})
file(COPY ${ROOT}/ DESTINATION ${copy} FILES_MATCHING PATTERN *.py)
execute_process(
  COMMAND ${PYTHON} -m compileall -b -q --invalidation-mode unchecked-hash ${FILES}
  WORKING_DIRECTORY ${copy} COMMAND_ERROR_IS_FATAL ANY)
list(TRANSFORM FILES APPEND c OUTPUT_VARIABLE compiled)
execute_process(
  COMMAND ${CMAKE_COMMAND} -E tar cf ${zip} --format=zip --mtime=2000-01-02 -- ${FILES} ${compiled}
  WORKING_DIRECTORY ${copy} COMMAND_ERROR_IS_FATAL ANY)
file(READ ${zip} digits HEX)
string(REGEX REPLACE "(..)" "0x\\1," bytes ${digits})
file(WRITE translator_archive.cpp "#include \"base/bytes.h\"

namespace ferry {
ByteView usd_translator_archive() {
  static const uint8_t kBytes[] = {${bytes}};
  return kBytes;
}
}  // namespace ferry
")
