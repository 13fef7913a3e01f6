#pragma once

#include <optional>
#include <string_view>

namespace ferry {

// Whose records of some kind a restored farm has. A backup has all the kinds, which are all that
// etcd has under /ferry/data/. What it has elsewhere, the coordinators write again by themselves.
struct RecordKind {
  std::string_view prefix;
  bool is_restored;  // The backup's are taken.
  bool is_kept;      // Those that the new farm had before the restore stay.
};

// Returns nothing for a key that this version does not write.
std::optional<RecordKind> kind_of_record(std::string_view key);

}  // namespace ferry
