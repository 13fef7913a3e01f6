# Writes translator_archive.cpp, which holds FILES as a zip file. They are named from ROOT.
set(zip ${CMAKE_CURRENT_BINARY_DIR}/translator.zip)
execute_process(
  COMMAND ${CMAKE_COMMAND} -E tar cf ${zip} --format=zip --mtime=2000-01-02 -- ${FILES}
  WORKING_DIRECTORY ${ROOT} COMMAND_ERROR_IS_FATAL ANY)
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
