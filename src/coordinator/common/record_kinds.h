#pragma once

#include <optional>
#include <string_view>

namespace ferry {

// Says how the records of one kind are kept safe, and what a restore does with them. A backup has
// all the kinds, which are all that etcd has under /ferry/data/. What etcd has elsewhere, the
// coordinators write again by themselves.
struct RecordKind {
  std::string_view prefix;
  bool is_copied = false;    // Workers keep a copy of any write that has one (history.h).
  bool is_restored = false;  // The backup's are taken.
  bool is_kept = false;      // Those that the new farm had before the restore stay.
};

// Returns nothing for a key that this version does not write.
std::optional<RecordKind> kind_of_record(std::string_view key);

}  // namespace ferry
