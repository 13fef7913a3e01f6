# Writes page_files.cpp, with each of FILES as a string.
foreach(path ${FILES})
  get_filename_component(name ${path} NAME)
  file(READ ${path} text)
  string(APPEND rows "{\"${name}\", R\"end_of_file(${text})end_of_file\"},\n")
endforeach()
file(WRITE page_files.cpp "#include \"coordinator/api/page_files.h\"

std::span<const ferry::PageFile> ferry::page_files() {
static const PageFile kFiles[] = {
${rows}};
return kFiles;
}
")
