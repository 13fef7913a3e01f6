#include "coordinator/stored/record_kinds.h"

namespace ferry {
namespace {

constexpr RecordKind kKinds[] = {
    // What people have stored.
    {"scenes/", true, false},
    {"standing/", true, false},
    {"filters/", true, false},
    {"names/", true, false},
    {"scene-changes", true, false},
    {"jobs/", true, false},
    {"counts/", true, false},
    {"shots/", true, false},
    {"sequences/", true, false},
    {"reels/", true, false},
    {"clock", true, false},
    // What is known of the objects in the folder.
    {"condemned", true, false},
    {"doubted", true, false},
    {"disowned/", true, false},
    // What either farm has done for good.
    {"revoked/", true, true},
    {"numbers/", true, true},
    // What is about the old farm's machines, and their copies of its changes.
    {"workers/", false, false},
    {"history", false, false},
    {"stamps/", false, false},
    {"backing-up", false, false},
    {"discarded-backups", false, false},
    {"arriving", false, false},
    {"inheriting", false, false},
    {"strays/", false, false},
    // What is about the new farm's coordinators, and what the Restorer writes last.
    {"stores/", false, true},
    {"farm", false, true},
    {"claiming", false, true},
    {"restoring", false, true},
    {"founded-as", false, true},
    {"restored", false, true},
};

}  // namespace

std::optional<RecordKind> kind_of_record(std::string_view key) {
  for (const RecordKind& kind : kKinds) {
    if (kind.prefix.ends_with('/') ? key.starts_with(kind.prefix) : key == kind.prefix) return kind;
  }
  return std::nullopt;
}

}  // namespace ferry
