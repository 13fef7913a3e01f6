#pragma once

#include <sys/stat.h>

#include "base/system/file.h"

// The entries of a folder that many people use. Each is reached from its open folder, and no link
// is followed. A call that fails throws an Error that names the entry: ForbiddenFile if the share
// takes no such name.
namespace ferry {

[[noreturn]] void fail_on_entry(const std::filesystem::path& path, const char* action);
struct stat status_of_entry(const File& file);
// A path that leads to the open folder, whatever is renamed or linked meanwhile.
std::filesystem::path pinned_path(const File& folder);

// Returns whether the folder has the name. Throws BadInput if that is not of the wanted kind.
bool has_entry(const File& folder, const std::filesystem::path& name, mode_t kind);
File open_entry(const File& folder, const std::filesystem::path& name, int flags);

// A coordinator with secrets makes only private files, which no artist could read. These two give
// the folder's permissions and group to what is new in it, as far as the share allows.
File make_shared_folder(const File& folder, const std::filesystem::path& name);
void share_file(const File& made, const File& folder);

// A label is an extended attribute, so that a PNG's bytes stay those of `ferry render`. On a share
// that has none, a PNG ends with a text chunk instead.
void write_label(File& file, const std::string& label);
std::string read_label(const File& file);

}  // namespace ferry
