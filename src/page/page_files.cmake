# Writes page_files.cpp, with each of FILES as a string, named by its path under ROOT.
foreach(path ${FILES})
  file(RELATIVE_PATH name ${ROOT} ${path})
  file(READ ${path} text)
  string(APPEND rows "{\"${name}\", R\"end_of_file(${text})end_of_file\"},\n")
endforeach()
file(WRITE page_files.cpp "#include \"page/page_files.h\"

std::span<const ferry::PageFile> ferry::page_files() {
static const PageFile kFiles[] = {
${rows}};
return kFiles;
}
")
